//! The owner file of a running log, which other threads read and change: to answer for the directory before its peers,
//! and to close it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::marker::MarkerRecord;
use crate::owner::OwnerFile;
use crate::{Error, Judgement, Position, Reserve, Result, Sighting};

/// How far the directory of a running [`Log`](crate::Log) can be trusted. A call that returns an `io::Result` blocks on
/// the disk, and no other does.
#[derive(Clone)]
pub struct Standing(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// Locked before `state`, and for the whole of a write, so that the log never waits for one.
    disk: Mutex<Reserve>,
}

struct State {
    /// Its `end` is that of the last confirmed flush.
    file: OwnerFile,
    /// The end of this run's last confirmed flush of data. A start on the wrong disk that stores only votes is thus never
    /// sighted, and cannot count against the right disk.
    data_end: Option<Position>,
    /// The last `data_end` that each witness was shown.
    shown: BTreeMap<u32, Position>,
    is_closed: bool,
}

impl Standing {
    pub(crate) fn new(disk: Reserve, file: OwnerFile) -> Standing {
        let state = State { file, data_end: None, shown: BTreeMap::new(), is_closed: false };
        Standing(Arc::new(Shared { state: state.into(), disk: disk.into() }))
    }

    /// Confirms a flush, unless the log has been closed.
    pub(crate) fn confirm(&self, end: Position, has_data: bool) -> Result<()> {
        let mut state = self.0.state.lock();
        if state.is_closed {
            return Err(Error::Poisoned);
        }
        state.file.end = end;
        if has_data {
            state.data_end = Some(end);
        }
        Ok(())
    }

    /// The latest flush of data in this run, for the node `witness` to remember. Call this only once that node's own
    /// sightings have been [judged](Self::judge), since this one takes their place.
    pub fn show(&self, witness: u32) -> Option<Sighting> {
        let State { file, data_end, shown, .. } = &mut *self.0.state.lock();
        let end = (*data_end)?;
        shown.insert(witness, end);
        Some(Sighting { eras: file.eras.clone(), flush: MarkerRecord { run: file.run, end } })
    }

    /// The [id of the directory](Sighting::disk).
    pub fn disk(&self) -> u64 {
        self.0.state.lock().file.eras.disk()
    }

    /// What a sighting of this node shows, which the node `witness` has remembered.
    pub fn judge(&self, witness: u32, Sighting { eras, flush }: &Sighting) -> Judgement {
        let State { file, shown, .. } = &*self.0.state.lock();
        let is_held = match flush.run == file.run {
            // A process that has resumed from a snapshot may since have written as much as it lost, so the log's length
            // would not do.
            true => Some(&flush.end) <= shown.get(&witness),
            false => file.ancestors.may_include(*flush),
        };
        if is_held { Judgement::Clear } else { file.eras.judge_lack(eras) }
    }

    /// Whether the directory may be an old copy that nothing has made whole: no marker showed that it is current, and
    /// some replica is not [verified](Self::note_verified) yet.
    pub fn is_in_doubt(&self) -> bool {
        let State { file, .. } = &*self.0.state.lock();
        !file.eras.is_in(file.incarnation)
    }

    /// Records that leaders have verified every replica, so that whatever the directory once lacked no longer matters.
    pub fn note_verified(&self) -> io::Result<()> {
        self.change(|State { file, .. }| file.eras.begin(file.incarnation))
    }

    /// [Closes](Self::close) the log, and makes the next start a known loss, on the word of the node `witness`.
    pub fn close_as_accused(&self, witness: &str) -> io::Result<()> {
        self.0.state.lock().file.accused_by = Some(witness.to_owned());
        self.close()
    }

    /// [Closes](Self::close) the log, and makes the next start count as a reboot. The freshness marker may have gone back
    /// in time with the disk.
    pub fn close_in_doubt(&self) -> io::Result<()> {
        self.0.state.lock().file.has_marker = false;
        self.close()
    }

    /// Makes every later write fail, and records on the disk where the log ends. A start can then tell a damaged end
    /// from a torn write, even after a reboot has taken the freshness marker.
    pub fn close(&self) -> io::Result<()> {
        self.0.state.lock().is_closed = true;
        self.change(|_| ())
    }

    /// Makes every known loss that concerns group `from` concern group `to` as well.
    pub(crate) fn extend_losses(&self, from: crate::Group, to: crate::Group) -> io::Result<()> {
        self.change(|State { file, .. }| {
            file.spared.iter_mut().filter(|it| it.written.contains(from)).for_each(|it| it.written.insert(to));
        })
    }

    fn change(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let disk = self.0.disk.lock();
        let mut state = self.0.state.lock();
        change(&mut state);
        let file = state.file.clone();
        drop(state);
        file.write(&*disk)
    }
}
