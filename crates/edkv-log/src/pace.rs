//! Scheduling checkpoints.
//!
//! A group's *age* is the amount of log written since the oldest record that the group still needs. No age should
//! exceed the *budget*. If each group waited until its age reached the budget, groups that started together would
//! always checkpoint together. Instead the groups queue, oldest first, and checkpoint at an even pace: with `n` groups,
//! one checkpoint for every `budget / n` bytes of log. A group is due as soon as any further wait would push some
//! queued group past the budget.
//!
//! `n` includes idle groups. A group is idle for a moment after each checkpoint, and if the pace changed each time,
//! some group would keep turning out to be late.

use crate::{Group, Position};

/// The groups that are due, most urgent first. `pins` gives the oldest log position that each group needs, if any.
pub(crate) fn due(
    pins: impl ExactSizeIterator<Item = (Option<Position>, Group)>,
    end: Position,
    budget: u64,
) -> Vec<Group> {
    let step = (budget / pins.len().max(1) as u64).max(1);
    let mut queue: Vec<_> = pins.filter_map(|(pin, group)| Some((pin?, group))).collect();
    queue.sort_unstable();
    let must_go_now = |(ahead, &(pin, _)): (usize, &(Position, Group))| {
        let steps_left = budget.saturating_sub(end.saturating_sub(pin)).div_ceil(step);
        (ahead + 1).saturating_sub(steps_left as usize)
    };
    let count = queue.iter().enumerate().map(must_go_now).max().unwrap_or(0);
    queue[..count].iter().map(|&(_, group)| group).collect()
}

#[cfg(test)]
mod tests {
    fn due(pins: &[u64], end: u64, budget: u64) -> Vec<u32> {
        super::due(pins.iter().copied().map(Some).zip(0..pins.len() as u32), end, budget)
    }

    #[test]
    fn groups_that_start_together_are_served_one_at_a_time_and_none_is_late() {
        let (budget, mut pins) = (6400, [0; 64]);
        let mut served = 0;
        for end in 0..=10 * budget {
            let due = due(&pins, end, budget);
            assert!(due.len() <= 1, "{due:?} are all due at {end}");
            assert!(pins.iter().all(|pin| end - pin <= budget));
            for group in due {
                pins[group as usize] = end;
                served += 1;
            }
        }
        assert_eq!(served, 10 * 64, "each group is served once for each budget of log");
    }

    #[test]
    fn a_group_alone_uses_the_whole_budget() {
        assert_eq!(due(&[50], 149, 100), []);
        assert_eq!(due(&[50], 150, 100), [0]);
    }

    #[test]
    fn all_that_are_late_are_named_oldest_first() {
        assert_eq!(due(&[20, 10, 990], 1000, 300), [1, 0]);
    }
}
