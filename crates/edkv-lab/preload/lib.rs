//! A library that the lab preloads into every node, so that faults need no hook in the server.
//!
//! It replaces a few functions of the C library. Each looks at a file in the directory `$EDKV_LAB_FAULTS` at every
//! call, so the lab can begin and end a fault while the node runs. `build.rs` compiles it.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, mem, thread};

/// How often a delayed flush looks whether the fault has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn mmap(address: *mut c_void, len: usize, protection: c_int, flags: c_int, file: c_int, at: i64) -> *mut c_void;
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

#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: c_int, time: &mut [i64; 2]) -> c_int {
    const CLOCK_REALTIME: c_int = 0;
    // SAFETY: the C library defines this name, and on a 64-bit machine a `timespec` is seconds and nanoseconds.
    static REAL: LazyLock<extern "C" fn(c_int, &mut [i64; 2]) -> c_int> =
        LazyLock::new(|| unsafe { mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr())) });
    static OFFSET: LazyLock<Option<&AtomicI64>> = LazyLock::new(|| map_fault("clock-offset-seconds"));
    let result = REAL(clock, time);
    if clock == CLOCK_REALTIME {
        time[0] += OFFSET.map_or(0, |offset| offset.load(Ordering::Relaxed));
    }
    result
}

/// For a fault that is looked at too often to open a file each time. The file must exist when the node starts.
fn map_fault(name: &str) -> Option<&'static AtomicI64> {
    const PROT_READ: c_int = 1;
    const MAP_SHARED: c_int = 1;
    let file = fs::File::open(PathBuf::from(env::var_os("EDKV_LAB_FAULTS")?).join(name)).ok()?;
    // SAFETY: the lab never shortens the file, the mapping is never removed, and a relaxed load does not write.
    unsafe {
        let page = mmap(std::ptr::null_mut(), size_of::<i64>(), PROT_READ, MAP_SHARED, file.as_raw_fd(), 0);
        (page as isize != -1).then(|| &*page.cast())
    }
}

fn read_fault(name: &str) -> Option<String> {
    fs::read_to_string(PathBuf::from(env::var_os("EDKV_LAB_FAULTS")?).join(name)).ok()
}
