//! Backups in S3. Such a backup is made, checked and restored in a temporary directory, and its files are copied whole.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use edkv_archive::{Bucket, Objects};
use edkv_cluster::archive::Location;
use edkv_server::backup::{self, EXTENSION};
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;

use super::{Directory, manifest};

const FILES_AT_ONCE: usize = 8;

/// The place in S3 that the operator means by `path`, unless that is a directory.
pub(super) fn location(path: &Path) -> Result<Option<Location>> {
    let location = path.to_str().filter(|text| Location::is_url(text)).map(str::parse).transpose()?;
    let is_whole_bucket = matches!(&location, Some(Location::Bucket { prefix, .. }) if prefix.is_empty());
    ensure!(!is_whole_bucket, "a backup needs a name in its bucket, as in s3://backups/monday");
    Ok(location)
}

/// A backup's directory on this machine.
pub(crate) struct Local {
    name: PathBuf,
    copy: Option<TempDir>,
}

impl Local {
    /// `path` itself, or a temporary copy if it is in S3.
    pub(crate) fn of(path: &Path) -> Result<Self> {
        let Some(location) = location(path)? else { return Ok(Self { name: path.into(), copy: None }) };
        let (copy, runtime) = (temporary()?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        runtime
            .block_on(download(&location, copy.path()))
            .with_context(|| format!("cannot read the backup {location}"))?;
        Ok(Self { name: path.into(), copy: Some(copy) })
    }

    /// Where the files are, for as long as this lives.
    pub(crate) fn path(&self) -> &Path {
        self.copy.as_ref().map_or(&self.name, TempDir::path)
    }

    /// See [`Directory::verify`]. The files can be read for as long as this lives.
    pub(crate) fn verify(&self) -> Result<Directory> {
        let Some(copy) = &self.copy else { return Directory::verify(&self.name) };
        let (copy_name, name) = (copy.path().to_string_lossy(), self.name.to_string_lossy());
        Directory::verify(copy.path()).map_err(|error| anyhow!(format!("{error:#}").replace(&*copy_name, &name)))
    }
}

pub(super) fn temporary() -> Result<TempDir> {
    tempfile::tempdir().context("cannot make a temporary directory; TMPDIR names another place")
}

async fn download(location: &Location, directory: &Path) -> Result<()> {
    let bucket = Bucket::open(location).await?;
    let mut names = bucket.list("").await?;
    names.retain(|name| name == manifest::NAME || Path::new(name).extension().is_some_and(|it| it == EXTENSION));
    ensure!(!names.is_empty(), "there is no backup");
    let fetch = async |name: String| bucket.download(&name, &directory.join(&name)).await.context(name);
    stream::iter(names).map(fetch).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

/// Fails unless `location` is empty, and can be listed.
pub(super) async fn open_empty(location: &Location) -> Result<Bucket> {
    let opening = async {
        let bucket = Bucket::open(location).await?;
        ensure!(
            bucket.list("").await?.is_empty(),
            "it exists already; if it is left from a backup that failed, delete it"
        );
        Ok(bucket)
    };
    opening.await.with_context(|| format!("cannot use {location}"))
}

/// Copies the finished backup in `directory`, and returns where it is: unless it `is_whole`, that is beside `location`. Until
/// the end, the copy's manifest says that it was interrupted.
pub(super) async fn upload(directory: &Path, location: Location, is_whole: bool) -> Result<Location> {
    let location = if is_whole { location } else { format!("{location}.partial").parse()? };
    let bucket = open_empty(&location).await?;
    let uploading = async {
        bucket.put(manifest::NAME, manifest::encode(None)?.into()).await?;
        let store =
            async |file: PathBuf| bucket.upload(&file, &file.file_name().unwrap_or_default().to_string_lossy()).await;
        stream::iter(backup::list(directory)?).map(store).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        store(directory.join(manifest::NAME)).await
    };
    uploading.await.with_context(|| format!("cannot save the backup in {location}"))?;
    Ok(location)
}
