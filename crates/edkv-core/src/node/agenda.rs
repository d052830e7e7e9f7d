//! When each of a worker's shards is due, and which worker has it next. A round costs nothing for the shards that are not due.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::Time;
use edkv_wire::META_GROUP;

/// The shards of one worker.
#[derive(Default)]
pub struct Agenda {
    /// The worker's number.
    worker: usize,
    /// When each group came to the worker.
    arrivals: Vec<Option<Time>>,
    /// Each group's time, and its place in that time's list. The meta group is first.
    bookings: Vec<Option<(Time, usize)>>,
    /// Shards share their rounds, so there are few different times.
    lists: BTreeMap<Time, Vec<u32>>,
}

/// What a replica needs of its worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// The replica does not lead.
    Following,
    /// The replica leads.
    Leading,
    /// The replica leads, and has a snapshot to send.
    Transferring,
}

/// The workers that could have a shard.
#[derive(Clone, Copy, Debug)]
pub struct Candidates {
    /// The one that reads the leader's connection, so that a follower's messages need not change threads.
    pub receiving: usize,
    /// The shard's place in a round-robin over the workers that are in use.
    pub leading: usize,
    /// The one for a shard that [has much to send](crate::replica::Shard::has_bulk_to_send). It should serve no clients.
    pub transferring: usize,
    /// The last to get shards. It leads the meta group, so that an operator's orders seldom wait for a long round.
    pub last: usize,
}

/// A dense index for a group.
fn row_of(group: u32) -> usize {
    if group == META_GROUP { 0 } else { group as usize + 1 }
}

impl Agenda {
    /// The empty agenda of `worker`.
    pub fn of(worker: usize) -> Self {
        Self { worker, ..Self::default() }
    }

    /// The worker that should have `group`, which was polled at `now`. A group stays for at least one `heartbeat`, so that
    /// two workers cannot pass it back and forth without pause.
    pub fn next_worker(
        &mut self,
        (now, heartbeat): (Time, Duration),
        group: u32,
        duty: Duty,
        workers: Candidates,
    ) -> usize {
        let next = match duty {
            _ if now - *self.arrival_of(group).get_or_insert(now) < heartbeat => self.worker,
            Duty::Following => workers.receiving,
            Duty::Transferring => workers.transferring,
            Duty::Leading if group == META_GROUP => workers.last,
            Duty::Leading => workers.leading,
        };
        if next != self.worker {
            self.forget(group);
        }
        next
    }

    /// Records that the worker no longer has `group`, which was just polled.
    pub fn forget(&mut self, group: u32) {
        *self.arrival_of(group) = None;
    }

    fn arrival_of(&mut self, group: u32) -> &mut Option<Time> {
        self.arrivals.resize(self.arrivals.len().max(row_of(group) + 1), None);
        &mut self.arrivals[row_of(group)]
    }

    /// Makes `group` due at `due`, unless it is due sooner.
    pub fn book(&mut self, group: u32, due: Time) {
        let row = row_of(group);
        if row >= self.bookings.len() {
            self.bookings.resize(row + 1, None);
        }
        if due >= self.bookings[row].map_or(Time::NEVER, |(time, _)| time) {
            return;
        }
        let list = self.lists.entry(due).or_default();
        let earlier = self.bookings[row].replace((due, list.len()));
        list.push(group);
        if let Some((time, place)) = earlier {
            let list = self.lists.get_mut(&time).expect("every booking is in a list");
            list.swap_remove(place);
            list.get(place).inspect(|&&moved| self.bookings[row_of(moved)] = earlier);
            if list.is_empty() {
                self.lists.remove(&time);
            }
        }
    }

    /// Removes the groups that are due at `now`, and returns them, the earliest first.
    pub fn take_due(&mut self, now: Time) -> Vec<u32> {
        let lists = self.lists.extract_if(..=now, |_, _| true).map(|(_, list)| list);
        let due = lists.reduce(|mut all, list| {
            all.extend(list);
            all
        });
        due.iter().flatten().for_each(|&group| self.bookings[row_of(group)] = None);
        due.unwrap_or_default()
    }

    /// When the first group is due.
    pub fn next_due(&self) -> Time {
        self.lists.first_key_value().map_or(Time::NEVER, |(&time, _)| time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_stays_for_a_heartbeat_each_time_and_then_goes_where_its_duty_is() {
        let workers = Candidates { receiving: 1, leading: 2, transferring: 3, last: 4 };
        let duties = [(7, Duty::Following), (7, Duty::Leading), (7, Duty::Transferring), (META_GROUP, Duty::Leading)];
        let mut agenda = Agenda::of(0);
        for (expected, (group, duty)) in (1..).zip(duties) {
            let next = |now| agenda.next_worker((Time(now), Duration::from_nanos(10)), group, duty, workers);
            assert_eq!([0, 9, 10].map(|since| 100 * expected as u64 + since).map(next), [0, 0, expected]);
        }
    }

    #[test]
    fn a_group_is_due_once_at_the_earliest_of_its_bookings() {
        let mut agenda = Agenda::default();
        for (group, due) in [(5, 30), (META_GROUP, 30), (0, 30), (5, 10), (5, 40), (0, 20), (7, u64::MAX)] {
            agenda.book(group, Time(due));
        }
        assert_eq!((agenda.next_due(), agenda.take_due(Time(25))), (Time(10), vec![5, 0]));
        agenda.book(META_GROUP, Time(26));
        agenda.book(5, Time(50));
        assert_eq!((agenda.take_due(Time(26)), agenda.next_due()), (vec![META_GROUP], Time(50)));
        assert_eq!((agenda.take_due(Time::NEVER), agenda.next_due()), (vec![5], Time::NEVER));
    }
}
