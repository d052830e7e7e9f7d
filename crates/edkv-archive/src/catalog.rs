//! Where an archive's objects lie, and how to find, check and prune them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edkv_cluster::ClusterId;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use crate::format::{Moment, Name, Piece, Volume, extent, open, seal, widen};

pub(crate) const REQUESTS_AT_ONCE: usize = 16;
/// A moment that needs more objects is not one that keepers have made.
const MOST_OBJECTS: u64 = 1 << 26;

/// A bucket or a directory. Paths are relative, with `/` between their parts. Every call must end by itself.
pub trait Objects {
    /// Stores an object durably, whole or not at all.
    fn put(&self, path: &str, bytes: Bytes) -> impl Future<Output = Result<()>>;
    /// `None` if there is no such object.
    fn get(&self, path: &str) -> impl Future<Output = Result<Option<Bytes>>>;
    /// Whether there is such an object.
    fn has(&self, path: &str) -> impl Future<Output = Result<bool>>;
    /// The last parts of the paths of the objects and folders that are directly in `folder`, in any order.
    fn list(&self, folder: &str) -> impl Future<Output = Result<Vec<String>>>;
    /// Deletes these objects, if they exist.
    fn delete(&self, paths: Vec<String>) -> impl Future<Output = Result<()>>;
    /// Deletes a `folder` that has only objects.
    fn delete_folder(&self, folder: &str) -> impl Future<Output = Result<()>> {
        delete_listed(self, folder)
    }
}

pub(crate) async fn delete_listed(objects: &(impl Objects + ?Sized), folder: &str) -> Result<()> {
    let names = objects.list(folder).await?;
    objects.delete(names.iter().map(|name| format!("{folder}/{name}")).collect()).await
}

/// The archive lacks this object.
#[derive(Debug, thiserror::Error)]
#[error("{0} is missing")]
pub struct Missing(String);

/// One cluster's archive.
pub struct Archive<O> {
    /// The place, which other clusters may use too.
    pub objects: O,
    /// The cluster's first id.
    pub cluster: ClusterId,
}

pub(crate) fn path_of_object(cluster: ClusterId, Name { number, volume }: Name) -> String {
    format!("{cluster}/volumes/{volume}/{number:012}")
}

/// The first ids of the clusters that have an archive in `objects`.
pub async fn clusters_in(objects: &impl Objects) -> Result<Vec<ClusterId>> {
    let parse = |name: String| name.parse().ok().filter(|id: &ClusterId| id.to_string() == name);
    let mut clusters = Vec::from_iter(objects.list("").await?.into_iter().filter_map(parse));
    clusters.sort_unstable();
    Ok(clusters)
}

impl<O: Objects> Archive<O> {
    /// Where the object is.
    pub fn path_of(&self, name: Name) -> String {
        path_of_object(self.cluster, name)
    }

    fn path_of_moment(&self, unix_ms: u64) -> String {
        format!("{}/moments/{unix_ms:015}", self.cluster)
    }

    pub(crate) async fn has(&self, name: Name) -> Result<bool> {
        self.objects.has(&self.path_of(name)).await
    }

    async fn read<T: DeserializeOwned>(&self, path: String) -> Result<T> {
        let object = self.objects.get(&path).await?.ok_or_else(|| Missing(path.clone()))?;
        open(&path, &object).with_context(|| format!("cannot use {path}"))
    }

    pub(crate) async fn put_moment(&self, moment: &Moment) -> Result<()> {
        let path = self.path_of_moment(moment.unix_ms);
        self.objects.put(&path, seal(&path, moment).into()).await
    }

    /// The times of the moments, oldest first.
    pub async fn moments(&self) -> Result<Vec<u64>> {
        let parse = |name: String| name.parse().ok().filter(|time| format!("{time:015}") == name);
        let names = self.objects.list(&format!("{}/moments", self.cluster)).await?;
        let mut times = Vec::from_iter(names.into_iter().filter_map(parse));
        times.sort_unstable();
        Ok(times)
    }

    /// The moment of this time.
    pub async fn moment(&self, unix_ms: u64) -> Result<Moment> {
        let moment: Moment = self.read(self.path_of_moment(unix_ms)).await?;
        moment.version.check().with_context(|| format!("cannot use {}", self.path_of_moment(unix_ms)))?;
        Ok(moment)
    }

    /// The objects that `moment` needs, in the order for a [`Replay`](crate::Replay).
    pub fn names_for(moment: &Moment) -> Result<Vec<Name>> {
        names_in(extent(&moment.chains))
    }

    /// Reads the objects with these `names`, in order.
    pub fn pieces(&self, names: Vec<Name>) -> impl Stream<Item = (Name, Result<Vec<Piece>>)> {
        let read = async |name| (name, self.read(self.path_of(name)).await);
        stream::iter(names).map(read).buffered(REQUESTS_AT_ONCE)
    }

    /// Reads the moments of these `times` and every object that they need. Returns the number of those objects. What has been
    /// pruned meanwhile is no fault.
    pub async fn verify(&self, times: &[u64], mut on_object: impl FnMut()) -> Result<u64> {
        // For each volume, the numbers that are needed, and the last moment that needs any.
        let mut needs = BTreeMap::<Volume, (RangeInclusive<u64>, u64)>::new();
        let mut moments = stream::iter(times).map(async |&it| (it, self.moment(it).await)).buffered(REQUESTS_AT_ONCE);
        let mut pruned_before = 0;
        while let Some((time, moment)) = moments.next().await {
            let Some(moment) = self.unless_pruned(moment, time, &mut pruned_before).await? else { continue };
            for (volume, numbers) in extent(&moment.chains) {
                let need = needs.entry(volume).or_insert((numbers.clone(), time));
                widen(&mut need.0, &numbers);
                need.1 = need.1.max(time);
            }
        }
        let names = names_in(needs.iter().map(|(volume, need)| (*volume, need.0.clone())).collect())?;
        let (mut objects, mut count) = (std::pin::pin!(self.pieces(names)), 0);
        while let Some((name, pieces)) = objects.next().await {
            count += u64::from(self.unless_pruned(pieces, needs[&name.volume].1, &mut pruned_before).await?.is_some());
            on_object();
        }
        Ok(count)
    }

    /// `None` if `read` found nothing, and the moment of the time `needed_at` has been pruned.
    async fn unless_pruned<T>(&self, read: Result<T>, needed_at: u64, pruned_before: &mut u64) -> Result<Option<T>> {
        let is_missing = read.as_ref().is_err_and(|error| error.is::<Missing>());
        if is_missing && needed_at >= *pruned_before {
            *pruned_before = self.moments().await?.first().copied().unwrap_or(0);
        }
        if is_missing && needed_at < *pruned_before { Ok(None) } else { read.map(Some) }
    }

    /// Deletes what no restore to the time `keep` before `newest`, or to any later time, needs. `newest` is no
    /// later than the newest moment.
    pub async fn prune(&self, newest: u64, keep: Duration) -> Result<()> {
        let (moments, earliest) = (self.moments().await?, newest.saturating_sub(keep.as_millis() as u64));
        let Some((&oldest, stale)) = moments[..moments.partition_point(|&it| it <= earliest)].split_last() else {
            return Ok(());
        };
        // The moments go first, so that each that remains is whole.
        self.objects.delete(stale.iter().map(|&time| self.path_of_moment(time)).collect()).await?;
        let oldest = if mutant::on("prune-by-the-newest-moment") { newest } else { oldest };
        let folder = format!("{}/volumes", self.cluster);
        let volumes = self.objects.list(&folder).await?.into_iter().filter_map(|name| Volume::parse(&name));
        let delete = async |volume: Volume| self.objects.delete_folder(&format!("{folder}/{volume}")).await;
        let stale = stream::iter(volumes.filter(|volume| volume.good_until < oldest));
        stale.map(delete).buffered(4).try_collect().await
    }
}

fn names_in(extent: BTreeMap<Volume, RangeInclusive<u64>>) -> Result<Vec<Name>> {
    let count = extent.values().fold(0u64, |sum, it| sum.saturating_add(it.end().saturating_sub(*it.start())));
    ensure!(count < MOST_OBJECTS, "a moment names more objects than an archive can have");
    let of_volume = |(volume, numbers): (_, RangeInclusive<u64>)| numbers.map(move |number| Name { number, volume });
    let mut names = Vec::from_iter(extent.into_iter().flat_map(of_volume));
    names.sort_unstable();
    Ok(names)
}
