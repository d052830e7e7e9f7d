//! Every request of a crowd is answered, while its connections move between event loops.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_lab::{Options, Threads};

use crate::support::{led_by_a0, start};

/// A connection that waits for its turn to write can be moved to another thread, and back, before it runs again. It then
/// has a new waker on its old thread. These clients never reconnect or send more, either of which would hide a hang.
#[test]
#[ignore = "cargo xtask slow"]
fn a_crowd_of_writers_that_sync_is_always_answered() -> Result<()> {
    const CLIENTS: usize = 4;
    const CONNECTIONS: usize = 200;
    let cluster = start(Options { threads: Threads::Each(4), ..led_by_a0() })?;
    let (node, ends) = (cluster.node("a0"), Instant::now() + Duration::from_secs(15));
    let write = |client: usize| -> Result<()> {
        let requests =
            |key| format!("SET {client}:{key} here\r\n").repeat(10) + &format!("ED.SYNC {client}:{key} WHOLE\r\n");
        let mut connections = (0..CONNECTIONS).map(|_| node.connect()).collect::<Result<Vec<_>>>()?;
        let mut is_sent = false;
        loop {
            let is_over = is_sent && Instant::now() > ends;
            for (key, connection) in connections.iter_mut().enumerate() {
                (0..11).filter(|_| is_sent).try_for_each(|_| connection.receive().map(drop))?;
                if !is_over {
                    connection.send_raw(requests(key).as_bytes())?;
                }
            }
            if is_over {
                return Ok(());
            }
            is_sent = true;
        }
    };
    thread::scope(|scope| {
        let clients: Vec<_> = (0..CLIENTS).map(|client| scope.spawn(move || write(client))).collect();
        // Short pauses, as on a busy host, make the threads' loads swing.
        while Instant::now() < ends {
            node.pause();
            thread::sleep(Duration::from_millis(15));
            node.resume();
            thread::sleep(Duration::from_millis(50));
        }
        clients.into_iter().try_for_each(|client| client.join().expect("it does not panic"))
    })
}
