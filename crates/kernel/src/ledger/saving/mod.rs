//! How a ledger reaches the disk and comes back. No ruling is made here.
//!
//! What entries change goes into [`blocks`], which form a [`chain`], and later into the store's segments. [`storage`]
//! decides what to write and when, and the [`worker`] does it on a thread of its own, since the disk blocks.

pub(super) mod blocks;
pub(crate) mod chain;
mod digests;
mod loading;
pub(crate) mod purge;
pub(crate) mod rescue;
pub(crate) mod storage;
pub(crate) mod worker;
