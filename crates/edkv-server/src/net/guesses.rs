//! Slows the guessing of passwords.
//!
//! A delay of the refusal alone would slow nobody: a guesser takes a missing `OK` for a refusal, and dials again. So a login
//! waits for its turn *before* its password is judged. Only the logins of one host as one user take turns, and only after
//! many different wrong passwords. A program that repeats an old password is no guesser.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use edkv_acl::PasswordHash;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::origin::Origin;

/// How many different wrong passwords a host may send for a user before its logins take turns.
const FREE_GUESSES: usize = 20;
const BETWEEN_TURNS: Duration = Duration::from_millis(100);
/// Well within the time that a connection has to log in.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const FORGET_AFTER: Duration = Duration::from_secs(60);
const MOST_RECORDS: usize = 4096;

/// The recent wrong passwords, by host and user.
#[derive(Default)]
pub(crate) struct Guesses(Mutex<BTreeMap<(Origin, String), Record>>);

struct Record {
    /// The last [`FREE_GUESSES`], all different.
    wrong: VecDeque<PasswordHash>,
    last_guess: Instant,
    next_turn: Instant,
}

/// Every turn within [`LONGEST_WAIT`] is taken.
#[derive(Debug, PartialEq)]
pub(crate) struct NoTurn;

impl Guesses {
    /// When this login may be judged, if it must wait.
    pub(crate) fn take_turn(
        &self,
        from: SocketAddr,
        user: &str,
        password: PasswordHash,
        now: Instant,
    ) -> Result<Option<Instant>, NoTurn> {
        let mut records = self.0.lock();
        let Some(record) = records.get_mut(&(Origin::of(from), user.to_owned())) else { return Ok(None) };
        if record.wrong.len() < FREE_GUESSES || record.is_forgotten(now) || record.wrong.contains(&password) {
            return Ok(None);
        }
        let turn = record.next_turn.max(now);
        if turn > now + LONGEST_WAIT {
            return Err(NoTurn);
        }
        record.next_turn = turn + BETWEEN_TURNS;
        Ok((turn > now).then_some(turn))
    }

    /// `user` must exist, or made-up names could push a guesser's record out.
    pub(crate) fn note_wrong(&self, from: SocketAddr, user: &str, password: PasswordHash, now: Instant) {
        let mut records = self.0.lock();
        let new = || Record { wrong: VecDeque::new(), last_guess: now, next_turn: now };
        let record = records.entry((Origin::of(from), user.to_owned())).or_insert_with(new);
        if record.is_forgotten(now) {
            *record = new();
        }
        if !record.wrong.contains(&password) {
            record.wrong.truncate(FREE_GUESSES - 1);
            record.wrong.push_front(password);
            record.last_guess = now;
        }
        if records.len() > MOST_RECORDS
            && let Some(oldest) = records.iter().min_by_key(|(_, it)| it.last_guess).map(|(key, _)| key.clone())
        {
            records.remove(&oldest);
        }
    }
}

impl Record {
    fn is_forgotten(&self, now: Instant) -> bool {
        now > self.last_guess + FORGET_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(address: &str) -> SocketAddr {
        address.parse().unwrap()
    }

    fn password(number: usize) -> PasswordHash {
        PasswordHash::of(&number.to_le_bytes())
    }

    /// How many of 1,000 logins at once are judged at once, and how many at all.
    fn judged(guesses: &Guesses, from: &str, user: &str, now: Instant) -> (usize, usize) {
        let turns = Vec::from_iter((1000..2000).flat_map(|it| guesses.take_turn(at(from), user, password(it), now)));
        (turns.iter().filter(|turn| turn.is_none()).count(), turns.len())
    }

    #[test]
    fn only_the_guessers_network_and_user_take_turns_and_only_for_a_while() {
        let (guesses, now) = (Guesses::default(), Instant::now());
        (0..20).for_each(|number| guesses.note_wrong(at("[2001:db8::1]:1"), "eve", password(number), now));
        assert_eq!(judged(&guesses, "[2001:db8::2]:2", "eve", now), (1, 51));
        assert_eq!(judged(&guesses, "[2001:db8::1]:1", "bob", now), (1000, 1000));
        assert_eq!(judged(&guesses, "[2001:db8:0:1::1]:1", "eve", now), (1000, 1000));
        assert_eq!(judged(&guesses, "[2001:db8::1]:1", "eve", now + 2 * FORGET_AFTER), (1000, 1000));
    }

    #[test]
    fn programs_with_old_passwords_slow_nobody() {
        let (guesses, now) = (Guesses::default(), Instant::now());
        (0..1000).for_each(|number| guesses.note_wrong(at("192.0.2.1:1"), "eve", password(number % 3), now));
        assert_eq!(judged(&guesses, "192.0.2.1:1", "eve", now), (1000, 1000));
    }
}
