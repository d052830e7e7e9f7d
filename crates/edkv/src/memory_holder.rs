//! A helper process that shares the node's memory, so that a crash of the node is detected quickly.
//!
//! Linux frees a dying process's memory before closing its sockets or reporting its exit, which takes about 150 ms for
//! each GiB. Until then, clients get no error and the watchdog cannot confirm the crash. But memory is freed only when
//! the last process that uses it exits. So the *holder* shares the node's memory, waits until the node's files are
//! closed, and then exits, freeing the memory.
//!
//! Safety does not depend on the holder. If the holder dies before or with the node, the crash is only reported later.

use std::ffi::{c_int, c_void};
use std::io;
use std::mem::forget;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

const STACK_BYTES: usize = 64 << 10;

/// Starts the holder. The holder inherits open files and signal handlers, so call this before the node has any.
#[expect(unsafe_code, reason = "no safe interface starts a process that shares memory")]
pub(crate) fn start() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let ends: *mut [RawFd; 2] = Box::leak(Box::new([reader.as_raw_fd(), writer.as_raw_fd()]));
    let stack = Vec::leak(vec![0u128; STACK_BYTES / size_of::<u128>()]).as_mut_ptr_range().end;
    // SAFETY: the stack is aligned, and neither it nor `ends` is ever freed or used here again. `hold` touches nothing else.
    if unsafe { libc::clone(hold, stack.cast(), libc::CLONE_VM | libc::SIGCHLD, ends.cast()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // Keep the write end open until the node exits.
    forget(writer);
    Ok(())
}

/// The holder's body. It shares the thread-local variables of the node's first thread, so it must not allocate, lock or
/// panic.
#[expect(unsafe_code, reason = "its argument and its files come from the other side of `clone`")]
extern "C" fn hold(ends: *mut c_void) -> c_int {
    // SAFETY: `start` passes the two ends of a pipe, and this process has copies of its own.
    let (reader, writer) = unsafe {
        let [reader, writer] = *ends.cast::<[RawFd; 2]>();
        (BorrowedFd::borrow_raw(reader), OwnedFd::from_raw_fd(writer))
    };
    drop(writer);
    _ = rustix::thread::set_name(c"edkv-holder");
    // Use a separate process group, so that signals sent to the node's group miss the holder.
    _ = rustix::process::setpgid(None, None);
    _ = rustix::io::retry_on_intr(|| rustix::io::read(reader, &mut [0; 1]));
    0
}
