//! What reads and writes the disk. Both parts block, so the vault hands them jobs and a box gives them threads.

pub(crate) mod journal;
pub(crate) mod store;
