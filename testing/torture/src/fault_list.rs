//! Parsing a list of faults that were injected by hand or by another tool.
//!
//! Each line is `FROM UNTIL [no-majority] WORDS`. Times are Unix seconds on the clock of the machine that ran the load,
//! as `date +%s.%N` prints them. `no-majority` asserts that no shard had a majority at any moment between the two
//! times, which enables the check of promise 5. Empty lines, and lines that begin with `#`, are skipped.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::record::{Fault, WithoutMajority, nanos};

/// Parses a list of faults, for a record with the given [`began`](crate::record::Record::began) time.
pub fn parse(text: &str, began: Duration) -> Result<Vec<Fault>> {
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
    let fault =
        |line| parse_line(line, began).with_context(|| format!("`{line}` is not FROM UNTIL [no-majority] WORDS"));
    lines.map(fault).collect()
}

fn parse_line(line: &str, began: Duration) -> Result<Fault> {
    let mut words = line.split_whitespace().peekable();
    let mut time = || anyhow::Ok(Duration::try_from_secs_f64(words.next().context("a time is missing")?.parse()?)?);
    let (from, until) = (time()?, time()?);
    ensure!(from <= until, "it ends before it begins");
    ensure!(began <= until, "it ends before the load began");
    let without_majority =
        if words.peek() == Some(&"no-majority") { WithoutMajority::Everybody } else { WithoutMajority::Nobody };
    let what = words.collect::<Vec<_>>().join(" ");
    Ok(Fault { what, from: nanos(from.saturating_sub(began)), until: nanos(until - began), without_majority })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_are_placed_on_the_records_clock_and_nonsense_is_refused() {
        let began = Duration::from_secs(100);
        let faults = parse("# a note\n101.5 102 a0 loses power\n\n103 104 no-majority all do", began).unwrap();
        let first = Fault {
            what: "a0 loses power".into(),
            from: 1_500_000_000,
            until: 2_000_000_000,
            without_majority: WithoutMajority::Nobody,
        };
        assert_eq!((&faults[0], &faults[1].without_majority), (&first, &WithoutMajority::Everybody));
        for line in ["101", "soon 102 x", "102 101 x", "1 2 x"] {
            assert!(parse(line, began).is_err(), "{line}");
        }
    }
}
