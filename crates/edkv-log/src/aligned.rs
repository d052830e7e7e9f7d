//! The memory for [direct writes](crate::File::write_direct) and [reads](crate::File::salvage_direct).

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use rustix::thread::disable_transparent_huge_pages;

/// The most that one write of the log carries, so that a backlog of any size needs no fresh memory.
pub(crate) const MAX_BYTES: usize = HUGE_PAGE_BYTES;
/// The same for any other file. A flush of the log may wait behind such a write.
pub(crate) const PIECE_BYTES: usize = 1 << 20;

/// A node that never writes more at once spends no huge page.
const SMALL_BYTES: usize = 128 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A buffer that starts at a page, and holds up to [`MAX_BYTES`].
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    pages: Option<MmapMut>,
    /// Whether the buffer serves so many writes that it is worth a huge page.
    pub(crate) is_lasting: bool,
}

impl AlignedBuffer {
    pub(crate) fn lasting() -> AlignedBuffer {
        AlignedBuffer { pages: None, is_lasting: true }
    }

    /// Gives the memory back, until the next use.
    pub(crate) fn release(&mut self) {
        self.pages = None;
    }

    /// The first `length` bytes, which are zeros until they are changed.
    pub(crate) fn first(&mut self, length: usize) -> &mut [u8] {
        let too_small = self.pages.take_if(|pages| pages.len() < length);
        let pages = self.pages.get_or_insert_with(|| {
            let size = if length <= SMALL_BYTES { SMALL_BYTES } else { HUGE_PAGE_BYTES };
            let mut pages = MmapMut::map_anon(size).expect("there is memory for a write's buffer");
            if self.is_lasting && size == HUGE_PAGE_BYTES {
                make_huge(&mut pages);
            }
            too_small.inspect(|old| pages[..old.len()].copy_from_slice(old));
            pages
        });
        &mut pages[..length]
    }
}

/// `size` bytes that start at a page, and go back to the system when they are dropped. Only for a start, when no put can wait
/// for a huge page.
pub(crate) fn map(size: usize) -> Option<MmapMut> {
    MmapMut::map_anon(size).ok().inspect(|pages| _ = pages.advise(Advice::HugePage))
}

/// The kernel pins each page of a write, and describes each to the device, so one huge page is cheaper. A refusal costs
/// only that time.
///
/// A node may turn huge pages off, because a put must never be the first to touch one. They are on for this one touch.
fn make_huge(pages: &mut MmapMut) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    // `prctl` also calls them off in a process that gets those that it asks for, and that setting must stay.
    let are_off = std::fs::read_to_string("/proc/self/status").is_ok_and(|it| it.contains("THP_enabled:\t0"));
    let is_lifted = are_off && disable_transparent_huge_pages(false).is_ok();
    _ = pages.advise(Advice::HugePage);
    pages[0] = 0;
    if is_lifted {
        _ = disable_transparent_huge_pages(true);
    }
}
