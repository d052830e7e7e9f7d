//! The commands on many keys: `SCAN`, `KEYS`, `DBSIZE`, `FLUSHALL`, and `ED.SCAN`.
//!
//! As in Redis Cluster, a command without a key covers one node: the shards of [`Session::shards_mastered`]. If one of
//! those shards cannot serve, the reply is an error and never a partial result. Each access to a shard checks its
//! lease, and reads a bounded number of keys.

use ed_raft::Refusal;
use edkv_core::replica::{Now, Shard};
use edkv_store::{CURSOR_BITS, POSITION_BITS, Scan, TooMuchWork};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, slot, slots_of};

use super::{Args, Session, Stop, bad_input, number};

/// How many keys `KEYS` reads before it releases the shard lock and yields to other clients.
const KEYS_AT_ONCE: usize = 100;

/// The keys that a scan has found, already encoded as the elements of a reply.
struct Found {
    count: usize,
    keys: Writer,
}

/// The progress of a `KEYS` command between its steps.
pub(super) struct KeysProgress {
    /// The shards that remain. The last is being read.
    shards: Vec<u32>,
    cursor: u64,
    /// The epoch in which that shard's scan began. Keys read in two epochs could mix lost writes with later ones.
    epoch: Option<u64>,
    found: Found,
}

impl KeysProgress {
    pub(super) fn memory(&self) -> usize {
        self.found.keys.memory()
    }
}

impl Found {
    /// Starts an empty list, whose memory is charged to the same connection as `out`.
    fn for_reply_to(out: &Writer) -> Self {
        Self { count: 0, keys: out.sibling() }
    }

    fn add(&mut self, key: &[u8]) {
        self.count += 1;
        self.keys.bulk(key);
    }

    /// Writes the reply of `KEYS`, or with a `cursor` that of `SCAN`.
    fn write(&self, cursor: Option<u64>, out: &mut Writer) {
        let start = out.len();
        if let Some(cursor) = cursor {
            out.array(2);
            out.bulk(cursor.to_string());
        }
        out.array(self.count);
        out.append(&self.keys);
        if let Some(overflow) = out.overflow() {
            out.truncate(start);
            out.error(format_args!("{overflow}; use SCAN, with a smaller COUNT"));
        }
    }
}

impl Session {
    /// `ED.SCAN key cursor [SCAN's options]`: one step of a scan of the shard of `key`. Redirected like any keyed
    /// command.
    pub(super) fn scan_shard(&mut self, args: Args) -> Result<(), Stop> {
        let (cursor, scan) = cursor_and_options(&args[2..])?;
        let (mut found, mut work) = (Found::for_reply_to(self.out()), self.work());
        let step =
            |shard: &mut Shard, now, _: &mut Writer| shard.scan(now, cursor, &scan, &mut work, |key| found.add(key));
        let (next, _) = self.on_shard(slot(args[1]), false, step)?;
        let next = next.map_err(|_| self.out_of_work())?;
        found.write(Some(next), self.out());
        Ok(())
    }

    /// `SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]`
    ///
    /// The cursor's low bits are the store's cursor within one shard, and the high bits are that shard's place in this
    /// node's list of shards. The scan fails if the list changes, because a shard that changed leaders might be scanned
    /// on neither node. To tell, a hash of the list is mixed into the name of the shard's order. It gets no bits of its
    /// own, because some libraries keep a cursor in a double.
    pub(super) fn scan(&mut self, args: Args) -> Result<(), Stop> {
        let ((cursor, scan), shards) = (cursor_and_options(&args[1..])?, self.shards_mastered());
        let bytes: Vec<u8> = shards.iter().flat_map(|shard| shard.to_le_bytes()).collect();
        let digest = (u64::from(crc32fast::hash(&bytes)) << POSITION_BITS) % (1 << CURSOR_BITS);
        let mut within = if cursor == 0 { 0 } else { (cursor % (1 << CURSOR_BITS)) ^ digest };
        let changed = || bad_input("a shard has changed leaders during this scan; start it again on every node");
        let (mut place, mut found) = (cursor >> CURSOR_BITS, Found::for_reply_to(self.out()));
        if cursor != 0 && place >= shards.len() as u64 {
            return Err(changed());
        }

        // One step may cover several small shards, so that scanning a few keys takes one call.
        let (mut looked_at, mut work) = (0, self.work());
        while let Some(&shard) = shards.get(place as usize) {
            let (next, size, has_resumed) = self.on_mastered(shard, false, |shard, now| {
                let next = shard.scan(now, within, &scan, &mut work, |key| found.add(key))?.0;
                Ok((next, shard.count(now)?, shard.store().resumes(within)))
            })?;
            if within != 0 && !has_resumed {
                return Err(changed());
            }
            within = next.map_err(|_| self.out_of_work())?;
            looked_at += size;
            place += u64::from(within == 0);
            if within != 0 || looked_at >= scan.step_size() || work.should_pause() {
                break;
            }
        }
        let is_over = place as usize >= shards.len();
        found.write(Some(if is_over { 0 } else { place << CURSOR_BITS | (within ^ digest) }), self.out());
        Ok(())
    }

    /// `KEYS pattern`. Each call takes one step and returns `Blocked`, so the session runs it again until it is done.
    pub(super) fn keys(&mut self, args: Args) -> Result<(), Stop> {
        let found = Found::for_reply_to(self.out());
        let begin = |shards| Box::new(KeysProgress { shards, cursor: 0, epoch: None, found });
        let mut keys_progress = self.keys_progress.take().unwrap_or_else(|| begin(self.shards_mastered()));
        let Some(&shard) = keys_progress.shards.last().filter(|_| keys_progress.found.keys.overflow().is_none()) else {
            keys_progress.found.write(None, self.out());
            return Ok(());
        };
        match self.list_more(shard, args[1], &mut keys_progress) {
            Ok(()) => self.is_yielding = true,
            Err(Stop::Blocked) => {}
            Err(error) => return Err(error),
        }
        self.keys_progress = Some(keys_progress);
        Err(Stop::Blocked)
    }

    fn list_more(&mut self, shard: u32, pattern: &[u8], keys_progress: &mut KeysProgress) -> Result<(), Stop> {
        let scan = Scan { count: KEYS_AT_ONCE, ..options(&[b"match", pattern])? };
        let (mut work, count, len) = (self.work(), keys_progress.found.count, keys_progress.found.keys.len());
        let step = |shard: &mut Shard, now| {
            shard.scan(now, keys_progress.cursor, &scan, &mut work, |key| keys_progress.found.add(key))
        };
        let (cursor, receipt) = self.on_mastered(shard, false, step)?;
        let Ok(cursor) = cursor else {
            keys_progress.found.count = count;
            keys_progress.found.keys.truncate(len);
            return Err(self.out_of_work());
        };
        if *keys_progress.epoch.get_or_insert(receipt.epoch) != receipt.epoch {
            return Err(moved_away(shard));
        }
        keys_progress.cursor = cursor;
        if cursor == 0 {
            keys_progress.epoch = None;
            keys_progress.shards.pop();
        }
        Ok(())
    }

    /// `DBSIZE`
    pub(super) fn count_keys(&mut self, _: Args) -> Result<(), Stop> {
        let shards = self.shards_mastered();
        let count = |shard| self.on_mastered(shard, false, |shard, now| shard.count(now));
        let total: usize = shards.into_iter().map(count).sum::<Result<_, _>>()?;
        self.out().int(total as i64);
        Ok(())
    }

    /// `FLUSHALL [ASYNC | SYNC]`, or `FLUSHDB`: a speculative write to each shard.
    pub(super) fn flush_all(&mut self, args: Args) -> Result<(), Stop> {
        let is_mode = |word: &[u8]| word.eq_ignore_ascii_case(b"async") || word.eq_ignore_ascii_case(b"sync");
        if args.len() > 2 || !args[1..].iter().all(|word| is_mode(word)) {
            return Err(bad_input("syntax error"));
        }
        // Check every shard first. Once one is emptied, the command can no longer be retried or reported as not
        // applied.
        let shards = self.shards_mastered();
        shards.iter().try_for_each(|&shard| self.on_mastered(shard, true, |shard, now| shard.writable(now)))?;
        for number in shards {
            if self.replicas.with_shard(number, |shard| shard.clear(self.now)) != Some(Ok(())) {
                let words = format!("shard {number} stopped taking writes; only those before it have been emptied");
                return Err(ErrorReply::Unknown(words.into()).into());
            }
        }
        self.reply_ok(args)
    }

    /// Like [`Self::on_shard`], but replies `TRYAGAIN` in place of `MOVED`, which would send the whole command to
    /// another node.
    fn on_mastered<T>(
        &mut self,
        shard: u32,
        writes: bool,
        visit: impl FnOnce(&mut Shard, Now) -> Result<T, Refusal>,
    ) -> Result<T, Stop> {
        let slot = *slots_of(shard, self.cluster.shards).start();
        self.on_shard(slot, writes, |shard, now, _| visit(shard, now)).map_err(|stop| match stop {
            Stop::Error(ErrorReply::Moved { .. }) => moved_away(shard),
            other => other,
        })
    }
}

impl From<TooMuchWork> for Stop {
    fn from(error: TooMuchWork) -> Self {
        ErrorReply::parse(error.to_string().as_bytes()).into()
    }
}

fn moved_away(shard: u32) -> Stop {
    ErrorReply::TryAgain(format!("shard {shard} changed leaders during this command").into()).into()
}

fn cursor_and_options<'a>(args: Args<'a>) -> Result<(u64, Scan<'a>), Stop> {
    let cursor = number(args[0]).map_err(|_| bad_input("invalid cursor"))?;
    Ok((cursor, options(&args[1..])?))
}

fn options<'a>(words: &[&'a [u8]]) -> Result<Scan<'a>, ErrorReply> {
    Scan::parse(words).map_err(|reply| ErrorReply::parse(reply.as_bytes()))
}
