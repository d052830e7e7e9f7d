//! What a table holds, counted as it changes.

use super::{MAX_PAGED_BYTES, Table};
use crate::record::{New, Record, allocation, usual_memory};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[repr(align(32))]
pub(super) struct Tally {
    len: usize,
    /// How many of the keys have an expiry.
    expiring: usize,
    /// The bytes of the records in pages, and of the larger packed records. After a [split](Table::split_off), the first
    /// stays too high by the padding that the cells had then.
    paged: usize,
    large: usize,
    /// The heap bytes of the pages.
    pub pages: usize,
    /// The heap bytes of everything else: lists, indexes, large records and collections.
    pub unpaged: usize,
    /// The [slack](Table::slack) of the collections.
    inner_slack: usize,
}

impl Tally {
    #[inline(always)]
    pub(super) fn add(&mut self, new: &New) {
        match *new {
            New::Indexed(ref record) => self.add_indexed(Record::Indexed(record)),
            New::Packed { bytes, has_expiry, .. } => {
                self.len += 1;
                self.expiring += usize::from(has_expiry);
                if bytes.len() <= MAX_PAGED_BYTES {
                    self.paged += bytes.len();
                } else {
                    self.add_large(bytes.len());
                }
            }
        }
    }

    pub(super) fn add_indexed(&mut self, record: Record) {
        self.add_keys(1, record.expires_at().is_some().into());
        self.add_collection(record);
    }

    pub(super) fn add_keys(&mut self, len: usize, expiring: usize) {
        self.len += len;
        self.expiring += expiring;
    }

    pub(super) fn add_cells(&mut self, bytes: usize) {
        self.paged += bytes;
    }

    #[inline(always)]
    pub(super) fn add_large(&mut self, bytes: usize) {
        self.large += bytes;
        self.unpaged += allocation(bytes);
    }

    pub(super) fn add_collection(&mut self, record: Record) {
        self.unpaged += record.memory();
        self.inner_slack += record.slack();
    }

    #[inline(always)]
    pub(super) fn expiring(&self) -> usize {
        self.expiring
    }

    #[inline(always)]
    pub(super) fn remove(&mut self, record: Record) {
        self.len -= 1;
        self.expiring -= usize::from(record.expires_at().is_some());
        if record.is_paged() {
            self.paged -= record.packed_len();
        } else {
            self.large -= record.packed_len();
            self.unpaged -= record.memory();
            self.inner_slack -= record.slack();
        }
    }

    pub(super) fn resize_large(&mut self, old_len: usize, len: usize) {
        self.large = self.large + len - old_len;
        self.unpaged = self.unpaged + allocation(len) - allocation(old_len);
    }

    /// What the records in pages count for: an eighth is added for the ends of pages and the usual holes.
    fn due_for_pages(&self) -> usize {
        let paged = self.paged.min(self.pages);
        paged + paged / 8
    }
}

impl Table {
    pub(crate) fn len(&self) -> usize {
        self.tally.len
    }

    pub(crate) fn expiring(&self) -> usize {
        self.tally.expiring
    }

    /// The heap bytes of the table and its records. While pages have few holes, each delete lowers this.
    #[inline]
    pub(crate) fn memory(&self) -> usize {
        self.tally.unpaged + self.tally.pages.max(self.tally.due_for_pages())
    }

    /// The part of [`Self::memory`] that is there only because pages have more unused room than is usual.
    pub(crate) fn slack(&self) -> usize {
        self.tally.inner_slack + self.tally.pages.saturating_sub(self.tally.due_for_pages())
    }

    /// An estimate of [`Self::memory`] that depends only on the records, which must all be packed.
    pub(crate) fn data_size(&self) -> usize {
        usual_memory(self.len(), self.tally.paged + self.tally.large)
    }
}
