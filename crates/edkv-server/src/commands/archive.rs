//! `ED.ARCHIVE`, by which the command line tries a place for an archive, and restores a moment of one.
//!
//! | `ED.ARCHIVE` | Reply |
//! |---|---|
//! | `PROBE location number` | Stores an object in the probe with that number. How many objects the probe then has |
//! | `UNPROBE location number` | Deletes that object. 0 |
//! | `LOAD shard [entry]` | Hands a relayed entry to a standby's leader. Its [reply](restoring::Loading), in postcard |

use edkv_archive::{Bucket, Objects};
use edkv_cluster::archive::Location;
use edkv_core::standby::restoring;
use edkv_session::{Args, Flags, Result, bad_input, number, unknown_subcommand};
use edkv_wire::ErrorReply;

use super::{Call, Command};

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("ed.archive", -2, Flags::ADMIN | Flags::NO_MULTI, archive)]
}

fn archive(call: &mut Call, args: Args) -> Result {
    super::check_loaded(call)?;
    match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
        (b"probe", [location, probe]) => probe_at(call, location, number(probe)?, true),
        (b"unprobe", [location, probe]) => probe_at(call, location, number(probe)?, false),
        (b"load", [shard] | [shard, _]) => {
            let shard = u32::try_from(number(shard)?).ok().filter(|&it| it != edkv_wire::META_GROUP);
            let shard = shard.ok_or_else(|| bad_input("there is no such shard"))?;
            let loading = restoring::load(&call.node.host, shard, args.get(3).copied());
            call.out().bulk(postcard::to_stdvec(&loading).expect("plain data can be written to memory"));
            Ok(())
        }
        _ => Err(unknown_subcommand(args)),
    }
}

fn probe_at(call: &mut Call, location: &[u8], probe: u64, stores: bool) -> Result {
    let location = String::from_utf8_lossy(location).parse::<Location>().map_err(|why| bad_input(why.to_string()))?;
    let thread = crate::archive::thread().map_err(|error| bad_input(format!("cannot start the archive: {error}")))?;
    let (folder, place) = (format!("probe-{probe}"), location.clone());
    let path = format!("{folder}/{}", call.node.host.cluster.me.number);
    let probing = async move || {
        let bucket = Bucket::open(&place).await?;
        if stores { bucket.probe(&folder, &path).await } else { bucket.delete(vec![path]).await.map(|()| 0) }
    };
    let count = call.await_host(|verdict, waker| {
        thread.spawn(async move || {
            let outcome = probing().await.map_err(|why| ErrorReply::Err(format!("{why:#}").into()));
            _ = verdict.set(outcome.map(|count| count as i64));
            drop(waker);
        });
    })?;
    call.caller.describe_for_audit(format!("has tried {location}"));
    call.out().int(count);
    Ok(())
}
