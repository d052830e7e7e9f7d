//! A process that shares the node's memory, so that the node can die quickly.
//!
//! Linux frees a dying process's memory before it closes the sockets or reports the death, and that takes about 150 ms for
//! each GiB. Until then no client gets an error and the watchdog has no proof. But memory is freed only by the last process
//! to use it. So the *holder* shares it, waits for the node's files to be closed, and then exits and frees it.
//!
//! No promise rests on this. If the holder dies first, or with the node, the node's death is reported later.

use std::ffi::{c_int, c_void};
use std::io;
use std::mem::forget;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

const STACK_BYTES: usize = 64 << 10;

/// Starts the holder. It gets copies of the open files and the signal handlers, so call this before the node has any.
#[expect(unsafe_code, reason = "no safe interface starts a process that shares memory")]
pub(crate) fn start() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let ends: *mut [RawFd; 2] = Box::leak(Box::new([reader.as_raw_fd(), writer.as_raw_fd()]));
    let stack = Vec::leak(vec![0u128; STACK_BYTES / size_of::<u128>()]).as_mut_ptr_range().end;
    // SAFETY: the stack is aligned, and neither it nor `ends` is ever freed or used here again. `hold` touches nothing else.
    if unsafe { libc::clone(hold, stack.cast(), libc::CLONE_VM | libc::SIGCHLD, ends.cast()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // Only the node's end closes it.
    forget(writer);
    Ok(())
}

/// This runs with the thread-local variables of the node's first thread, so it must not allocate, lock or panic.
#[expect(unsafe_code, reason = "its argument and its files come from the other side of `clone`")]
extern "C" fn hold(ends: *mut c_void) -> c_int {
    // SAFETY: `start` passes the two ends of a pipe, and this process has copies of its own.
    let (reader, writer) = unsafe {
        let [reader, writer] = *ends.cast::<[RawFd; 2]>();
        (BorrowedFd::borrow_raw(reader), OwnedFd::from_raw_fd(writer))
    };
    drop(writer);
    _ = rustix::thread::set_name(c"edkv-holder");
    // In a group of its own, it is spared any signal that is meant for the node's.
    _ = rustix::process::setpgid(None, None);
    _ = rustix::io::retry_on_intr(|| rustix::io::read(reader, &mut [0; 1]));
    0
}
