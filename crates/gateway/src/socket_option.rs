//! The socket options that no crate of ours offers.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use libc::c_int;

pub fn set<T>(socket: impl AsFd, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    let (file, length) = (
        socket.as_fd().as_raw_fd(),
        size_of::<T>() as libc::socklen_t,
    );
    #[expect(unsafe_code, reason = "the system only reads the value")]
    match unsafe { libc::setsockopt(file, level, name, (&raw const *value).cast(), length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
