//! Guessing passwords is slow, and locks no user.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{change, expect, with_eve};

/// With `default` off, a login is judged before the connection has a session.
#[test]
fn one_host_has_ten_guesses_a_second_however_many_connections_it_opens() -> Result<()> {
    for default in ["on", "off"] {
        let (cluster, mut admin, _) = with_eve("+@all ~*")?;
        change(&mut admin, &format!("SETUSER default {default}"))?;
        let (connect, began) = (|| cluster.node("a0").connect().expect("the node listens"), Instant::now());
        thread::scope(|scope| {
            for (guesser, login) in ["AUTH", "HELLO 2 AUTH"].repeat(4).into_iter().enumerate() {
                let guess =
                    move |number| expect(&mut connect(), &format!("{login} eve {guesser}-{number}"), "WRONGPASS");
                scope.spawn(move || (0..10).for_each(guess));
            }
        });
        // Twenty guesses are free, and each other guesser may have begun one more by then.
        assert!(began.elapsed() > Duration::from_secs(5), "80 guesses took {:?}", began.elapsed());
        expect(&mut connect(), "AUTH eve pw; ACL WHOAMI", "eve");
    }
    Ok(())
}

#[test]
fn a_transaction_gives_a_guesser_no_more_turns() -> Result<()> {
    let (cluster, ..) = with_eve("+@all ~*")?;
    let (began, mut judged) = (Instant::now(), 0);
    for guess in 0..200 {
        let reply = super::say(&mut cluster.node("a0").connect()?, &format!("MULTI; AUTH eve {guess}; EXEC"))?;
        assert!(reply.contains("WRONGPASS") || reply.contains("too many wrong passwords"), "{reply}");
        judged += u128::from(reply.contains("WRONGPASS"));
    }
    assert!(judged <= 21 + began.elapsed().as_millis() / 100, "{judged} guesses in {:?}", began.elapsed());
    Ok(())
}
