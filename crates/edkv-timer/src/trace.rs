//! Temporary: spans of time, written to a file for each thread, and switches.
#![allow(missing_docs)]
use std::cell::RefCell;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::LazyLock;

static DIR: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("X_TRACE").ok());
thread_local!(static FILE: RefCell<BufWriter<File>> = {
    let me = std::fs::read_link("/proc/thread-self").unwrap().to_str().unwrap().replace("/task/", "_");
    let path = format!("{}/{me}_{}.tr", DIR.as_ref().unwrap(), std::thread::current().name().unwrap_or("x"));
    RefCell::new(BufWriter::with_capacity(24 * 170, File::create(path).unwrap()))
});

#[macro_export]
macro_rules! switch {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *V
    }};
}

pub fn now() -> u64 {
    if DIR.is_none() {
        return 0;
    }
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

pub fn hash(address: &str) -> u32 {
    address.bytes().fold(0u32, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte.into())) << 16
}

pub fn event(kind: u32, arg: u32, began: u64, ended: u64) {
    if DIR.is_some() {
        let words = [u64::from(kind) << 32 | u64::from(arg), began, ended].map(u64::to_le_bytes);
        FILE.with_borrow_mut(|file| file.write_all(words.as_flattened()).unwrap());
    }
}

pub struct Span(u32, u32, u64, u64);

pub fn span(kind: u32, arg: u32, least_micros: u64) -> Span {
    Span(kind, arg, now(), least_micros * 1000)
}

impl Drop for Span {
    fn drop(&mut self) {
        let ended = now();
        if ended - self.2 >= self.3 {
            event(self.0, self.1, self.2, ended);
        }
    }
}

pub fn note(text: &str) {
    static NOTES: LazyLock<Option<File>> =
        LazyLock::new(|| File::options().create(true).append(true).open(std::env::var("X_NOTES").ok()?).ok());
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    let line = format!("{}.{:09} {} {text}\n", time.tv_sec, time.tv_nsec, std::process::id());
    NOTES.iter().for_each(|mut file| file.write_all(line.as_bytes()).unwrap());
}
