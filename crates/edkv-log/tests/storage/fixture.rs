//! A stand-in for a node: drives a log on a simulated disk, and tracks what the log should hold.
//!
//! A group's state is a list of items. A record adds one item, and a checkpoint has one chunk for each item, so a
//! replay must give the same list whichever checkpoints took effect. An increment has the items that its base lacks.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use edkv_log::{
    Base, Batch, Chunks, FreshnessMarker, Group, Log, MemDisk, Options, Owner, Preload, Preloaded, Recovered, Result,
    open_with,
};
use proptest::prelude::*;

pub(crate) type State = BTreeMap<Group, Vec<Vec<u8>>>;

const GROUPS: [Group; 3] = [0, 7, Group::MAX];

pub(crate) const TINY: Options = Options { segment_bytes: 300, min_log_bytes: 1200 };

pub(crate) fn owner() -> Owner {
    Owner { cluster: "kestrel".into(), node: 3 }
}

pub(crate) fn replay(recovered: &Recovered) -> State {
    let items = |group| recovered.chunks(group).chain(recovered.records(group)).map(Result::unwrap);
    let groups = recovered.groups().map(|group| (group, items(group).collect::<Vec<_>>()));
    groups.filter(|(_, items)| !items.is_empty()).collect()
}

/// A host that loads checkpoints while they are verified. It gives up on one group's after the first chunk.
struct Loader {
    declined: Group,
}

impl Preload for Loader {
    fn threads(&self) -> usize {
        1
    }

    fn may_keep(&self, bytes: u64) -> bool {
        (bytes + u64::from(self.declined)).is_multiple_of(2)
    }

    fn load(&self, group: Group, chunks: &mut Chunks) -> Option<Preloaded> {
        let items = std::iter::from_fn(|| chunks.next_chunk().map(<[u8]>::to_vec));
        Some(Box::new(items.map(|item| (group != self.declined).then_some(item)).collect::<Option<Vec<_>>>()?))
    }
}

impl Loader {
    /// Checks that exactly the whole checkpoints were kept.
    fn check(&self, recovered: &Recovered) {
        for group in GROUPS {
            // The disk may have been told to fail by now.
            let Ok(chunks) = recovered.chunks(group).collect::<Result<Vec<_>>>() else { continue };
            let loaded = recovered.take_preloaded(group).map(|items| *items.downcast::<Vec<Vec<u8>>>().unwrap());
            assert_eq!(loaded.unwrap_or_default(), if group == self.declined { Vec::new() } else { chunks });
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    Record(Group, usize),
    Begin(Group),
    /// Begins an increment of the base that the log has, which may have been replaced by the time that it finishes.
    BeginIncrement(Group),
    /// Finishes one of the checkpoints under way, not always the oldest.
    Finish(usize),
    Forget(Group),
    Flush,
    Maintenance,
    Restart,
}

pub(crate) fn script(max_steps: usize) -> impl Strategy<Value = Vec<Step>> {
    let group = || prop::sample::select(&GROUPS[..]);
    let step = prop_oneof![
        12 => (group(), 0..120usize).prop_map(|(group, size)| Step::Record(group, size)),
        4 => group().prop_map(Step::Begin),
        3 => group().prop_map(Step::BeginIncrement),
        7 => (0..3usize).prop_map(Step::Finish),
        1 => group().prop_map(Step::Forget),
        10 => Just(Step::Flush),
        6 => Just(Step::Maintenance),
        1 => Just(Step::Restart),
    ];
    prop::collection::vec(step, 1..max_steps)
}

struct Begun {
    group: Group,
    id: u64,
    base: Option<Base>,
    items: Vec<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct Fixture {
    pub(crate) disk: MemDisk,
    pub(crate) tmpfs: MemDisk,
    pub(crate) log: Option<Log>,
    /// The incarnation of the last start that succeeded.
    pub(crate) incarnation: Option<u64>,
    /// The state that the log has confirmed as flushed.
    pub(crate) flushed: State,
    /// `flushed`, plus the batch not yet flushed.
    pub(crate) written: State,
    /// Every item that each group has had. A group starts a new list each time that it is forgotten.
    lives: Vec<(Group, Vec<Vec<u8>>)>,
    batch: Batch,
    under_way: Vec<Begun>,
    /// The group, id and number of items of each base that has been finished since the last flush.
    finished_bases: Vec<(Group, u64, usize)>,
    /// How many items each base has.
    base_lens: HashMap<(Group, Base), usize>,
    /// Reset to zero at each start, as on a real node.
    last_id: u64,
    pub(crate) last_entropy: u64,
    last_item: u64,
}

impl Fixture {
    pub(crate) fn after(script: &[Step]) -> Fixture {
        let mut fixture = Fixture::default();
        fixture.run(script).unwrap();
        fixture
    }

    /// Starts, and follows the script until the first error.
    pub(crate) fn run(&mut self, script: &[Step]) -> Result<()> {
        self.start()?;
        script.iter().try_for_each(|&step| self.step(step))
    }

    /// Opens the log without updating the fixture's expected state, so that a test can compare the two.
    pub(crate) fn open(&mut self) -> Result<Recovered> {
        self.log = None;
        self.last_entropy += 1;
        let disk = Arc::new(self.disk.clone());
        let (marker, loader) =
            (FreshnessMarker::on(&self.tmpfs), Loader { declined: GROUPS[self.last_entropy as usize % 3] });
        let (log, recovered) = open_with(disk, marker, &owner(), TINY, self.last_entropy, Some(&loader))?;
        loader.check(&recovered);
        self.log = Some(log);
        Ok(recovered)
    }

    /// Takes the recovered state as the expected state.
    pub(crate) fn adopt(&mut self, recovered: &Recovered) {
        self.incarnation = Some(recovered.incarnation);
        self.flushed = replay(recovered);
        self.written = self.flushed.clone();
        self.batch.clear();
        self.under_way.clear();
        self.finished_bases.clear();
        self.last_id = 0;
    }

    pub(crate) fn start(&mut self) -> Result<Recovered> {
        let recovered = self.open()?;
        self.adopt(&recovered);
        Ok(recovered)
    }

    pub(crate) fn reboot(&mut self, seed: u64) {
        self.disk.power_loss(seed);
        self.tmpfs = MemDisk::new();
    }

    pub(crate) fn log(&mut self) -> &mut Log {
        self.log.as_mut().unwrap()
    }

    /// Whether each group's state in `state` is one that the group really had at some time.
    pub(crate) fn once_had(&self, state: &State) -> bool {
        state.iter().all(|(group, items)| self.lives.iter().any(|(of, life)| of == group && life.starts_with(items)))
    }

    /// Flushes one record to group 0.
    pub(crate) fn put(&mut self) {
        self.steps(&[Step::Record(0, 40), Step::Flush, Step::Maintenance]);
    }

    pub(crate) fn steps(&mut self, steps: &[Step]) {
        steps.iter().for_each(|&step| self.step(step).unwrap());
    }

    pub(crate) fn step(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Record(group, size) => self.record(group, size),
            Step::Begin(group) => self.begin(group, None),
            Step::BeginIncrement(group) => {
                let base = self.log().base(group).filter(|&base| self.base_lens.contains_key(&(group, base)));
                self.begin(group, base);
            }
            Step::Finish(_) if self.under_way.is_empty() => {}
            Step::Finish(which) => {
                let begun = self.under_way.remove(which % self.under_way.len());
                self.finish(begun)?;
            }
            Step::Forget(group) => {
                self.batch.forget(group);
                self.written.remove(&group);
            }
            Step::Flush => {
                let batch = std::mem::take(&mut self.batch);
                self.log().write([&batch])?;
                self.flushed = self.written.clone();
                self.note_bases();
            }
            Step::Maintenance => self.log().maintenance().map_or(Ok(()), |maintenance| maintenance.run())?,
            Step::Restart => {
                self.written = self.flushed.clone();
                let recovered = self.open()?;
                assert_eq!(replay(&recovered), self.flushed);
                assert_eq!(Some(recovered.incarnation), self.incarnation, "{}", recovered.finding);
                self.adopt(&recovered);
            }
        }
        Ok(())
    }

    fn begin(&mut self, group: Group, base: Option<Base>) {
        self.last_id += 1;
        self.batch.begin_checkpoint(group, self.last_id);
        let items = self.written.get(&group).into_iter().flatten();
        let items = items.skip(base.map_or(0, |base| self.base_lens[&(group, base)])).cloned().collect();
        self.under_way.push(Begun { group, id: self.last_id, base, items });
    }

    fn finish(&mut self, Begun { group, id, base, items }: Begun) -> Result<()> {
        let files = self.log().checkpoints();
        let mut writer =
            base.map_or_else(|| files.create(group, id), |base| files.create_increment(group, id, base))?;
        items.iter().try_for_each(|item| writer.write(item))?;
        match (base, writer.finish()?) {
            (Some(base), size) => self.batch.finish_increment(group, id, size, base),
            (None, size) => {
                self.batch.finish_checkpoint(group, id, size);
                self.finished_bases.push((group, id, items.len()));
            }
        }
        Ok(())
    }

    /// Learns the sizes of the bases that a flush has put in force.
    fn note_bases(&mut self) {
        for (group, id, len) in std::mem::take(&mut self.finished_bases) {
            if let Some(base) = self.log().base(group).filter(|base| base.id() == id) {
                self.base_lens.entry((group, base)).or_insert(len);
            }
        }
    }

    fn record(&mut self, group: Group, size: usize) {
        self.last_item += 1;
        let item: Vec<u8> = self.last_item.to_le_bytes().into_iter().cycle().take(size).collect();
        self.batch.record(group, |bytes| bytes.extend(&item));
        let items = self.written.entry(group).or_default();
        self.lives.retain(|(of, life)| *of != group || life != items);
        items.push(item);
        self.lives.push((group, items.clone()));
    }
}
