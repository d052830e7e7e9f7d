//! Moving the heap onto huge pages, in the background.
//!
//! A put touches several random places in a large heap, and on small pages each costs a walk of the page tables. But a
//! thread that faults in a huge page stalls until 2 MiB are ready, and the process holds all of those for a single byte.
//!
//! So the heap grows in small pages, and this thread has the kernel *collapse* each range of 2 MiB that is wholly resident
//! into one huge page. That adds nothing to resident memory. The range is locked while the kernel copies it, so the thread
//! touches a huge page beforehand and frees it: the kernel reuses that page, which a hypervisor then need not fault in.
//!
//! None of this changes a byte, or need succeed. Linux can collapse from 6.1 on.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use std::{fs, ptr, thread};

const HUGE_BYTES: usize = 2 << 20;
const SMALL_BYTES: usize = 4 << 10;
/// A collapse may delay puts by a few tenths of a millisecond, so collapses are this far apart.
const COLLAPSE_EVERY: Duration = Duration::from_millis(10);
const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(1);

/// Whether the machine has huge pages of the expected size, and leaves it to each program to ask for them.
pub(super) fn are_available() -> bool {
    let setting = |name| fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}")).unwrap_or_default();
    setting("enabled").contains("[madvise]") && setting("hpage_pmd_size").trim().parse() == Ok(HUGE_BYTES)
}

/// Makes one pass over the heap each time that the thread is unparked. Unpark it just after free memory was given back:
/// a range that is whole then is likely to stay so, and giving back any part of a huge page splits it.
pub(super) fn collapse_for_ever() {
    let mut tried = BTreeSet::new();
    loop {
        thread::park();
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let whole: BTreeSet<_> = anonymous_ranges(&maps).filter(|&start| is_resident(start)).collect();
        // A collapse fails if the kernel finds no free huge page, and then so would the next.
        let has_collapsed = |&&start: &&usize| {
            thread::sleep(COLLAPSE_EVERY);
            !is_resident(start) || collapse(start)
        };
        let collapsed: Vec<_> = whole.difference(&tried).take_while(has_collapsed).copied().collect();
        tried.retain(|start| whole.contains(start));
        tried.extend(collapsed);
        thread::sleep(PAUSE_BETWEEN_PASSES);
    }
}

/// The start of each aligned range of [`HUGE_BYTES`] in the private, writable mappings that have no file.
fn anonymous_ranges(maps: &str) -> impl Iterator<Item = usize> {
    let mapping = |line: &str| -> Option<Range<usize>> {
        let [addresses, "rw-p", _, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..] else { return None };
        let (start, end) = addresses.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let aligned = |it: Range<usize>| it.start.next_multiple_of(HUGE_BYTES)..it.end / HUGE_BYTES * HUGE_BYTES;
    maps.lines().filter_map(mapping).flat_map(move |mapping| aligned(mapping).step_by(HUGE_BYTES))
}

#[expect(unsafe_code, reason = "mincore has no safe wrapper")]
fn is_resident(start: usize) -> bool {
    let mut pages = [0u8; HUGE_BYTES / SMALL_BYTES];
    // SAFETY: it writes one byte for each page of the range, and no page is smaller than `SMALL_BYTES`.
    let outcome = unsafe { libc::mincore(ptr::without_provenance_mut(start), HUGE_BYTES, pages.as_mut_ptr()) };
    outcome == 0 && pages.iter().all(|page| page & 1 == 1)
}

/// Returns false if the kernel cannot make huge pages now. A range that is only busy is left as it is.
#[expect(unsafe_code, reason = "madvise has no safe wrapper")]
fn collapse(start: usize) -> bool {
    const MADV_COLLAPSE: libc::c_int = 25;
    touch_a_huge_page();
    // SAFETY: it changes neither the contents of any memory nor its addresses, whatever is mapped there by now.
    let outcome = unsafe { libc::madvise(ptr::without_provenance_mut(start), HUGE_BYTES, MADV_COLLAPSE) };
    outcome == 0 || std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN)
}

#[expect(unsafe_code, reason = "mmap has no safe wrapper")]
fn touch_a_huge_page() {
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the mapping is new, and nothing else knows of it. An aligned huge page lies within it.
    unsafe {
        let mapping = libc::mmap(ptr::null_mut(), 2 * HUGE_BYTES, access, kind, -1, 0);
        if mapping != libc::MAP_FAILED {
            libc::madvise(mapping, 2 * HUGE_BYTES, libc::MADV_HUGEPAGE);
            mapping.cast::<u8>().map_addr(|start| start.next_multiple_of(HUGE_BYTES)).write_volatile(1);
            libc::munmap(mapping, 2 * HUGE_BYTES);
        }
    }
}
