//! A library that the lab preloads into every node, so that faults need no hook in the server.
//!
//! It replaces a few functions of the C library. Each looks at a file in the directory `$EDKV_LAB_FAULTS` at every
//! call, so the lab can begin and end a fault while the node runs. `build.rs` compiles it.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, fs, mem, thread};

/// How often a delayed flush looks whether the fault has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    flush(c"fdatasync", file)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    flush(c"fsync", file)
}

fn flush(name: &CStr, file: c_int) -> c_int {
    let began = Instant::now();
    while let Some(left) = flush_delay().and_then(|delay| delay.checked_sub(began.elapsed())) {
        thread::sleep(left.min(POLL_INTERVAL));
    }
    // SAFETY: the C library defines both names, with this signature.
    let real: extern "C" fn(c_int) -> c_int = unsafe { mem::transmute(dlsym(RTLD_NEXT, name.as_ptr())) };
    real(file)
}

fn flush_delay() -> Option<Duration> {
    read_fault("flush-delay-micros")?.parse().ok().map(Duration::from_micros)
}

fn read_fault(name: &str) -> Option<String> {
    fs::read_to_string(PathBuf::from(env::var_os("EDKV_LAB_FAULTS")?).join(name)).ok()
}
