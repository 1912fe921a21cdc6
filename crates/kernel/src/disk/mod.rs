//! What reads and writes the disk. The journal and the store block, so the vault hands them jobs and a box gives them threads.

pub(crate) mod double_write;
pub(crate) mod journal;
pub(crate) mod store;
