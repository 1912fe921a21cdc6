//! What this machine lets a tool use.

pub use hushvault_link::files::most_open_files;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
