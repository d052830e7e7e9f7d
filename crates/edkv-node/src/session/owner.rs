//! An experiment, switched on by `EDKV_OWNER=1`: each shard's commands run on one client thread, its owner, and the
//! thread that reads a command passes it there. It is good enough to measure, not to serve: it holds nothing.

use std::cell::Cell;
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::Waker;

use edkv_store::Spec;
use edkv_wire::resp::Writer;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::keyed::open_pair;
use super::{Args, Session};
use crate::clock;
use crate::node::Node;

static ENABLED: LazyLock<bool> = LazyLock::new(|| crate::inbox::knob("EDKV_OWNER", 0) == 1);
pub(crate) static OWNERS: OnceLock<Vec<mpsc::UnboundedSender<Errand>>> = OnceLock::new();
thread_local!(static THIS_THREAD: Cell<usize> = const { Cell::new(0) });

pub(crate) struct Errand {
    shard: u32,
    spec: &'static Spec,
    args: Vec<Vec<u8>>,
    receipted: bool,
    reply: Arc<Mutex<Writer>>,
    _done: Waker,
}

pub(crate) async fn run_errands(node: Arc<Node>, thread: usize, mut errands: mpsc::UnboundedReceiver<Errand>) {
    THIS_THREAD.set(thread);
    while let Some(Errand { shard, spec, args, receipted, reply, _done }) = errands.recv().await {
        let (args, out): (Vec<&[u8]>, _) = (args.iter().map(Vec::as_slice).collect(), &mut *reply.lock());
        let run = |keys: &mut edkv_store::Transaction, out: &mut Writer| match receipted {
            true => drop(open_pair(out, |out| keys.run(spec, &args, out))),
            false => keys.run(spec, &args, out),
        };
        match node.with_shard(shard, |shard| shard.execute(clock::now(), node.may_grow(), out, run)) {
            Some(Ok(receipt)) if receipted => out.receipt(receipt),
            Some(Ok(_)) => {}
            _ => out.error("TRYAGAIN the shard's owner refused"),
        }
    }
}

impl Session<'_> {
    /// Returns whether the command was passed to another thread.
    pub(super) fn pass_to_owner(&mut self, spec: &'static Spec, args: Args, receipted: bool) -> bool {
        let Some(owners) = OWNERS.get().filter(|_| *ENABLED) else { return false };
        let slot = edkv_wire::slot(args[1]);
        let shard = self.shard_of(slot);
        let owner = (shard / 3) as usize % owners.len();
        if owner == THIS_THREAD.get() {
            return false;
        }
        let reply = Arc::new(Mutex::new(Writer::new(self.out().protocol())));
        let number = self.await_errand(slot, reply.clone());
        let args = args.iter().map(|arg| arg.to_vec()).collect();
        owners[owner].send(Errand { shard, spec, args, receipted, reply, _done: self.bell.for_wait(number) }).is_ok()
    }
}
