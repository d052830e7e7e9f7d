//! The place of one child process, which one thread starts and any thread may stop.
//!
//! Until a new child runs its program, it has copies of the node's sockets and of its lock on the data directory. A node
//! that started again meanwhile would find both taken. So a stop waits for a start that is under way.

use std::io;
use std::process::{Child, ChildStdin};

use parking_lot::Mutex;
use rustix::process::Pid;

pub(super) struct ChildSlot(Mutex<Occupant>);

enum Occupant {
    NotStarted,
    Running(Child),
    Stopped,
}

impl ChildSlot {
    pub(super) const fn new() -> Self {
        Self(Mutex::new(Occupant::NotStarted))
    }

    /// Gives the child's id and its standard input, or `None` if [`Self::stop`] came first.
    pub(super) fn start(&self, spawn: impl FnOnce() -> io::Result<Child>) -> io::Result<Option<(Pid, ChildStdin)>> {
        let mut occupant = self.0.lock();
        let Occupant::NotStarted = *occupant else { return Ok(None) };
        let mut child = spawn()?;
        let started = (Pid::from_child(&child), child.stdin.take().expect("stdin is piped"));
        *occupant = Occupant::Running(child);
        Ok(Some(started))
    }

    /// Returns once no child runs, and none can start.
    pub(super) fn stop(&self) {
        let mut occupant = self.0.lock();
        if let Occupant::Running(mut child) = std::mem::replace(&mut *occupant, Occupant::Stopped) {
            drop(child.kill().and_then(|()| child.wait()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use rustix::process::test_kill_process;

    use super::*;

    fn spawn() -> io::Result<Child> {
        Command::new("cat").stdin(Stdio::piped()).spawn()
    }

    #[test]
    fn a_stop_during_a_start_returns_only_once_the_child_is_gone() -> io::Result<()> {
        let (slot, (spawned, has_spawned)) = (ChildSlot::new(), mpsc::channel());
        let slow_spawn = || {
            let child = spawn()?;
            _ = spawned.send(Pid::from_child(&child));
            thread::sleep(Duration::from_millis(100));
            Ok(child)
        };
        thread::scope(|scope| {
            let start = scope.spawn(|| slot.start(slow_spawn));
            let pid = has_spawned.recv().unwrap();
            slot.stop();
            assert!(test_kill_process(pid).is_err());
            start.join().unwrap().map(drop)
        })
    }

    #[test]
    fn no_child_starts_after_a_stop() -> io::Result<()> {
        let slot = ChildSlot::new();
        slot.stop();
        assert!(slot.start(spawn)?.is_none());
        Ok(())
    }
}
