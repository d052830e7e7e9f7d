//! Which strand gets which bytes.
//!
//! Bytes in a socket cannot be taken back, so a strand is given little more than its window can send at once. The rest waits
//! here. The kernel does not say when a window opens, so the host asks again at [`Spreader::due`].

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use ed_raft::Time;
use smallvec::SmallVec;

use super::window::COLLAPSED_WINDOW;
use super::{Segment, Window};

/// The most strands of a bundle. At 0.5% loss, 8 ms and 1,500 bytes a packet, each of Reno's carries 3 MB a second.
pub const MAX_STRANDS: usize = 16;
/// The most while no packet is lost: two may be draining at once.
const STRANDS_WITHOUT_LOSS: usize = 3;
/// A loss, or a pause of the host, counts for this long.
const MEMORY: Duration = Duration::from_secs(1);
/// Windows that average fewer packets show about 4% loss. So much is a full path, which more strands would not widen.
const CROWDED_WINDOW: u64 = 6;
/// How soon the windows are looked at again while bytes wait. The pause grows up to the second while nothing moves.
const RETRY: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(50));
/// How late the host's timer may be for that.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// The sockets are given no more than would last through a pause of this length.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A further strand is closed when it has had no full packet for this long.
const CLOSE_AFTER: Duration = Duration::from_secs(60);
const MAX_SEGMENT_BYTES: u64 = 1 << 30;

/// The sending side of a bundle. A strand is known by its place, and the host keeps its connections in the same order.
pub struct Spreader {
    strands: Vec<Strand>,
    /// By offset. The host pushes no more while any wait.
    waiting: VecDeque<Segment>,
    pushed: u64,
    /// When bytes were last pushed, or given to a strand.
    moved_at: Time,
    lost_at: Option<Time>,
    /// When the host was to plan again, if the last plan left bytes waiting.
    retry_at: Option<Time>,
    /// The longest that the host has lately let bytes wait, and when. A host that is short of processor must still fill the path.
    pause: Duration,
    paused_at: Time,
    /// Whether the last plan would have used another strand.
    is_short: bool,
    /// See [`Self::keep_a_spare`].
    keeps_a_spare: bool,
}

#[derive(Default)]
struct Strand {
    window: Window,
    /// What may not have arrived, which the window bounds. Each has the count of acknowledged bytes that will show that it
    /// has, from the first look after its write.
    flying: VecDeque<(Segment, Option<u64>)>,
    /// Whether all of `flying` has been put back for other strands. This one gets nothing until all of that has arrived.
    is_relieved: bool,
    /// When bytes were last acknowledged, or else when `flying` began.
    progress_at: Time,
    looked_at: Time,
    used_at: Time,
}

impl Strand {
    /// Returns whether a packet has been lost since the last look.
    fn update(&mut self, now: Time, window: Option<Window>) -> bool {
        let window =
            window.unwrap_or(Window { packets: 0, outstanding: self.window.outstanding.max(1), ..self.window });
        let before = std::mem::replace(&mut self.window, window);
        if window.acknowledged > before.acknowledged {
            self.progress_at = self.looked_at + (now - self.looked_at).saturating_sub(window.quiet_for);
        }
        self.looked_at = now;
        for (_, end) in self.flying.iter_mut().rev().take_while(|(_, end)| end.is_none()) {
            *end = Some(window.acknowledged + window.outstanding);
        }
        while self
            .flying
            .pop_front_if(|(_, end)| window.outstanding == 0 || *end <= Some(window.acknowledged))
            .is_some()
        {}
        self.is_relieved &= !self.flying.is_empty();
        window.retransmissions > before.retransmissions
    }

    /// How many windows the strand is given when no strand can send at once: enough to last through a `pause` of the host.
    fn allowance(&self, pause: Duration) -> u64 {
        1 + (pause.as_micros() as u64).div_ceil(self.window.round_trip.as_micros().max(1) as u64)
    }

    fn overdue_at(&self) -> Time {
        if self.flying.is_empty() || self.is_relieved {
            return Time::NEVER;
        }
        self.progress_at + self.window.round_trip * 3 / 2 + TIMER_SLACK
    }

    /// Whether its bytes would arrive sooner by another strand: nothing is acknowledged, or the window has collapsed.
    fn is_stuck(&self, now: Time, pause: Duration) -> bool {
        let Window { packets, packet_bytes, outstanding, .. } = self.window;
        let has_collapsed = outstanding > 2 * self.allowance(pause) * packets * packet_bytes;
        self.overdue_at() <= now || (has_collapsed && self.overdue_at() < Time::NEVER)
    }

    fn room(&self, windows: u64) -> u64 {
        if self.is_relieved { 0 } else { self.window.room(windows) }
    }
}

impl Spreader {
    /// A bundle of one strand.
    pub fn new(now: Time) -> Self {
        let (strands, waiting) = (vec![Strand::default()], VecDeque::new());
        Self {
            strands,
            waiting,
            pushed: 0,
            moved_at: now,
            lost_at: None,
            retry_at: None,
            pause: TIMER_SLACK,
            paused_at: now,
            is_short: false,
            keeps_a_spare: false,
        }
    }

    /// Keeps a second strand wide enough for the whole load, since the algorithm is sure to collapse each window in its turn.
    /// A strand that is opened only then needs about eight round trips to connect and to widen.
    pub fn keep_a_spare(&mut self) {
        self.keeps_a_spare = true;
    }

    /// The window that a spare needs: for the load, and for a copy of all that is on the way.
    /// `None` if a collapsed window would do, or if the path's own limits keep the windows narrow.
    fn spare_window(&self, now: Time) -> Option<u64> {
        let load: u64 = self.strands.iter().map(|it| it.window.in_flight).sum();
        let is_useful = !self.is_lossy(now) && !self.strands[0].window.has_queue();
        (self.keeps_a_spare && load > COLLAPSED_WINDOW && is_useful).then_some(2 * load)
    }

    fn is_lossy(&self, now: Time) -> bool {
        self.lost_at.is_some_and(|at| now - at < MEMORY)
    }

    /// Appends `bytes` to the stream.
    pub fn push(&mut self, now: Time, bytes: Bytes) {
        self.moved_at = now;
        let offset = self.pushed;
        self.pushed += bytes.len() as u64;
        self.waiting.extend((!bytes.is_empty()).then_some(Segment { offset, bytes }));
    }

    /// Whether some bytes have found no strand yet.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// When to [plan](Self::plan) again, unless bytes are pushed first.
    pub fn due(&self, now: Time) -> Time {
        let retry = now + ((now - self.moved_at) / 8).clamp(RETRY.0, RETRY.1);
        let overdue_at = self.strands.iter().map(Strand::overdue_at).min().unwrap_or(Time::NEVER);
        if self.has_waiting() || overdue_at <= now { retry } else { overdue_at }
    }

    /// Returns what to write, and to which strands. Write all of it before the next plan. `look` reads a strand's window,
    /// unless the strand has failed. [Remove](Self::remove_strand) such a strand.
    pub fn plan(&mut self, now: Time, mut look: impl FnMut(usize) -> Option<Window>) -> Vec<(usize, Segment)> {
        self.note_pause(now);
        let count = self.strands.len();
        let mut update = |this: &mut Self, place: usize| {
            if this.strands[place].update(now, look(place)) {
                this.lost_at = Some(now);
            }
        };
        // An idle strand is looked at only if it is needed.
        let are_busy: [bool; MAX_STRANDS] =
            std::array::from_fn(|place| self.strands.get(place).is_some_and(|it| !it.flying.is_empty()));
        (0..count).filter(|&place| are_busy[place]).for_each(|place| update(self, place));
        // On a narrow path, copies and further strands only take room from the first, and from the node's heartbeats.
        let is_narrow = self.strands[0].window.has_long_queue();
        self.is_short = !self.relieve_stuck(now, usize::from(is_narrow));

        // An idle strand keeps the window that it last had, so a sound strand stays the widest and carries everything.
        let usable = if is_narrow { 1 } else { count };
        let (mut writes, mut in_turn) = (Vec::new(), SmallVec::<[usize; MAX_STRANDS]>::from_iter(0..usable));
        in_turn.sort_by_key(|&place| Reverse(self.strands[place].window.packets));
        let mut given = [0; MAX_STRANDS];
        // Only traffic widens a window, or shows that a collapse is over. So a spare that is too narrow goes first.
        let spare =
            in_turn.get(1).copied().filter(|&it| Some(self.strands[it].window.packets) < self.spare_window(now));
        for place in spare.into_iter().chain(in_turn.iter().copied().filter(|&place| Some(place) != spare)) {
            if self.has_waiting() && !are_busy[place] {
                update(self, place);
            }
            given[place] = self.give(now, place, self.strands[place].room(1), &mut writes);
        }
        self.is_short = (self.is_short || self.has_waiting()) && !is_narrow;
        for place in in_turn {
            let strand = &self.strands[place];
            self.give(now, place, strand.room(strand.allowance(self.pause)).saturating_sub(given[place]), &mut writes);
        }
        self.retry_at = self.has_waiting().then(|| self.due(now));
        writes
    }

    fn note_pause(&mut self, now: Time) {
        let pause = TIMER_SLACK + self.retry_at.map_or(Duration::ZERO, |due| (now - due).min(LONGEST_PAUSE));
        if pause >= self.pause || now - self.paused_at > MEMORY {
            (self.pause, self.paused_at) = (pause, now);
        }
    }

    /// Puts back the bytes of the stuck strands `from` that place on, except that one strand stays in use. Returns whether that
    /// was all of them.
    fn relieve_stuck(&mut self, now: Time, from: usize) -> bool {
        for place in from..self.strands.len() {
            if self.strands[place].is_stuck(now, self.pause) {
                if self.strands.iter().filter(|it| !it.is_relieved).count() == 1 {
                    return false;
                }
                self.relieve(place);
            }
        }
        true
    }

    fn relieve(&mut self, place: usize) {
        let strand = &mut self.strands[place];
        if !std::mem::replace(&mut strand.is_relieved, true) {
            self.waiting.extend(strand.flying.iter().map(|(segment, _)| segment.clone()));
            self.waiting.make_contiguous().sort_by_key(|segment| segment.offset);
        }
    }

    /// Gives a strand up to `room` of the waiting bytes. Returns how many.
    fn give(&mut self, now: Time, place: usize, room: u64, writes: &mut Vec<(usize, Segment)>) -> u64 {
        let (strand, mut given) = (&mut self.strands[place], 0);
        while let Some(rest) = self.waiting.front_mut().filter(|_| given < room) {
            let length = (rest.bytes.len() as u64).min(room - given).min(MAX_SEGMENT_BYTES);
            let segment = Segment { offset: rest.offset, bytes: rest.bytes.split_to(length as usize) };
            (rest.offset, given) = (rest.offset + length, given + length);
            self.waiting.pop_front_if(|rest| rest.bytes.is_empty());
            if strand.flying.is_empty() {
                strand.progress_at = now;
            }
            if length >= strand.window.packet_bytes {
                strand.used_at = now;
            }
            self.moved_at = now;
            strand.flying.push_back((segment.clone(), None));
            writes.push((place, segment));
        }
        given
    }

    /// How many more strands to open.
    pub fn wanted(&self, now: Time) -> usize {
        if !self.is_short {
            return usize::from(self.strands.len() == 1 && self.spare_window(now).is_some());
        }
        let (count, windows) = (self.strands.len(), self.strands.iter().map(|it| &it.window));
        let is_full = windows.clone().map(|it| it.packets).sum::<u64>() < CROWDED_WINDOW * count as u64
            || 2 * windows.filter(|it| it.has_queue()).count() > count;
        let most = if self.is_lossy(now) && !is_full { MAX_STRANDS.min(count + 2) } else { STRANDS_WITHOUT_LOSS };
        most.saturating_sub(count)
    }

    /// Adds a strand in the last place, unless there are [`MAX_STRANDS`]. Returns whether it did.
    pub fn add_strand(&mut self, now: Time) -> bool {
        let has_room = self.strands.len() < MAX_STRANDS;
        self.strands.extend(has_room.then(|| Strand { used_at: now, ..Strand::default() }));
        has_room
    }

    /// A strand, other than the first, that is no longer needed.
    pub fn idle_strand(&self, now: Time) -> Option<usize> {
        (1..self.strands.len()).find(|&place| now - self.strands[place].used_at > CLOSE_AFTER)
    }

    /// Removes a strand other than the first. What it may not have delivered goes to the others.
    pub fn remove_strand(&mut self, place: usize) {
        self.relieve(place);
        self.strands.remove(place);
    }
}
