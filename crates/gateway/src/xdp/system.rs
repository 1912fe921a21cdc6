//! Linux's `bpf` call. The crates that offer it load only programs from a compiler for eBPF.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicU64;

use super::assembler::Instruction;

const MAP_CREATE: i32 = 0;
const PROG_LOAD: i32 = 5;
const LINK_CREATE: i32 = 28;
const ARRAY: u32 = 2;
const MAPPABLE: u32 = 1 << 10;
const XDP_PROGRAM: u32 = 6;
const XDP_HOOK: u32 = 37;

/// Makes an array of one value, and maps it for good.
pub fn shared_words(count: usize) -> io::Result<(OwnedFd, &'static [AtomicU64])> {
    let bytes = count * size_of::<u64>();
    #[expect(unsafe_code, reason = "no field is an address")]
    let map = unsafe { create(MAP_CREATE, &mut [ARRAY, 4, bytes as u32, 1, MAPPABLE])? };
    let (access, file) = (libc::PROT_READ | libc::PROT_WRITE, map.as_raw_fd());
    #[expect(
        unsafe_code,
        reason = "the pages are never unmapped, and both sides treat them as whole words"
    )]
    match unsafe {
        libc::mmap(
            std::ptr::null_mut(),
            bytes,
            access,
            libc::MAP_SHARED,
            file,
            0,
        )
    } {
        libc::MAP_FAILED => Err(io::Error::last_os_error()),
        start => Ok((map, unsafe {
            std::slice::from_raw_parts(start.cast(), count)
        })),
    }
}

pub fn load(code: &[Instruction]) -> io::Result<OwnedFd> {
    let ([code_low, code_high], [name_low, name_high]) =
        (halves(code.as_ptr()), halves(c"Apache-2.0".as_ptr()));
    let fields = &mut [
        XDP_PROGRAM,
        code.len() as u32,
        code_low,
        code_high,
        name_low,
        name_high,
    ];
    #[expect(
        unsafe_code,
        reason = "the system only reads the code and the licence's name"
    )]
    unsafe {
        create(PROG_LOAD, fields)
    }
}

/// The program runs until the file that this gives is closed.
pub fn attach(program: &OwnedFd, interface: &str) -> io::Result<OwnedFd> {
    let name = CString::new(interface)?;
    #[expect(
        unsafe_code,
        reason = "the system only reads the name, and no field is an address"
    )]
    match unsafe { libc::if_nametoindex(name.as_ptr()) } {
        0 => Err(io::Error::last_os_error()),
        index => unsafe {
            create(
                LINK_CREATE,
                &mut [program.as_raw_fd() as u32, index, XDP_HOOK],
            )
        },
    }
}

/// Runs the program on a frame, which it may change. Gives its result.
#[cfg(test)]
pub fn try_out(program: &OwnedFd, frame: &mut Vec<u8>) -> i32 {
    const PROG_TEST_RUN: i32 = 10;
    let (length, [low, high]) = (frame.len() as u32, halves(frame.as_mut_ptr()));
    let mut fields = [
        program.as_raw_fd() as u32,
        0,
        length,
        length,
        low,
        high,
        low,
        high,
        1,
        0,
    ];
    #[expect(
        unsafe_code,
        reason = "the system writes no more than the frame's length"
    )]
    unsafe { bpf(PROG_TEST_RUN, &mut fields) }.unwrap();
    frame.truncate(fields[3] as usize);
    fields[1] as i32
}

fn halves<T>(address: *const T) -> [u32; 2] {
    let address = address.expose_provenance() as u64;
    [address as u32, (address >> 32) as u32]
}

/// # Safety
///
/// As for [`bpf`], and the command must make a file.
#[expect(unsafe_code, reason = "the new file has no other owner")]
unsafe fn create(command: i32, fields: &mut [u32]) -> io::Result<OwnedFd> {
    unsafe { Ok(OwnedFd::from_raw_fd(bpf(command, fields)?)) }
}

/// `fields` are the first of that command's `bpf_attr`.
///
/// # Safety
///
/// Each address among them must be valid for what the command does there.
#[expect(unsafe_code, reason = "the caller answers for the addresses")]
unsafe fn bpf(command: i32, fields: &mut [u32]) -> io::Result<i32> {
    match unsafe {
        libc::syscall(
            libc::SYS_bpf,
            command,
            fields.as_mut_ptr(),
            size_of_val(fields),
        )
    } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}
