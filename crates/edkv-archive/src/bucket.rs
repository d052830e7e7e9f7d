//! [`Objects`] in S3 or in a directory. This is the crate's only I/O, and needs a tokio runtime.
//!
//! S3's credentials, region and endpoint come from the environment's `AWS_` variables. No error from here quotes them.

use std::path::{Path as FilePath, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use edkv_cluster::archive::Location;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::io::AsyncWriteExt;

use crate::catalog::{Objects, delete_listed};

/// A request that fails is tried again so often, within this time.
const RETRIES: (usize, Duration) = (4, Duration::from_secs(60));
/// A request that takes longer has failed. A shared directory may hang for good.
const TIME_LIMIT: Duration = Duration::from_secs(120);
/// How much of a file is fetched in one request.
const RANGE_BYTES: u64 = 8 << 20;
/// Each of these says where the credentials are. Without all keys of one, the library would ask whatever answers at a cloud's
/// address.
const SOURCES_OF_CREDENTIALS: [&[Key]; 5] = [
    &[Key::AccessKeyId],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
    &[Key::MetadataEndpoint],
];

/// An open [`Location`].
#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    directory: Option<PathBuf>,
}

impl Bucket {
    /// A directory must exist, so that a share which is not mounted fills no local disk.
    pub async fn open(location: &Location) -> Result<Self> {
        let opened = location.clone();
        // This reads the directory, or the system's certificates.
        let opening = tokio::task::spawn_blocking(move || match opened {
            Location::Bucket { name, prefix } => open_s3(&name, &prefix),
            Location::Directory(path) => {
                ensure!(path.is_dir(), "there is no such directory");
                let files = LocalFileSystem::new_with_prefix(&path).map_err(discreet)?;
                Ok(Self { store: Arc::new(files.with_fsync(true).with_automatic_cleanup(true)), directory: Some(path) })
            }
        });
        tokio::time::timeout(TIME_LIMIT, opening).await.context("it does not answer")??
    }

    /// Stores an object at `path`, which is in `folder`, and reads it back. Returns how many objects the folder then has.
    pub async fn probe(&self, folder: &str, path: &str) -> Result<usize> {
        self.put(path, Bytes::from_static(b"edkv")).await?;
        self.get(path).await?.context("an object that was just stored is missing")?;
        Ok(self.list(folder).await?.len())
    }

    /// Stores a file of any size.
    pub async fn upload(&self, file: &FilePath, path: &str) -> Result<()> {
        let file = tokio::fs::File::open(file).await?;
        let mut file = tokio::io::BufReader::with_capacity(1 << 20, file);
        let mut object = BufWriter::new(self.store.clone(), path.into()).with_max_concurrency(4);
        if let Err(error) = tokio::io::copy_buf(&mut file, &mut object).await {
            _ = object.abort().await;
            return Err(discreet(error));
        }
        object.shutdown().await.map_err(discreet)
    }

    /// Writes an object of any size to a new `file`.
    pub async fn download(&self, path: &str, file: &FilePath) -> Result<()> {
        let (path, mut file) = (Path::from(path), tokio::fs::File::create_new(file).await?);
        let size = in_time(self.store.head(&path)).await?.context("it is missing")?.size;
        let fetch = |start: u64| in_time(self.store.get_range(&path, start..size.min(start + RANGE_BYTES)));
        let mut ranges = stream::iter((0..size).step_by(RANGE_BYTES as usize)).map(fetch).buffered(4);
        while let Some(range) = ranges.try_next().await? {
            file.write_all(&range.context("it has been deleted")?).await?;
        }
        Ok(file.flush().await?)
    }
}

fn names_credentials(builder: &AmazonS3Builder) -> bool {
    SOURCES_OF_CREDENTIALS.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some()))
}

fn open_s3(name: &str, prefix: &str) -> Result<Bucket> {
    let builder = AmazonS3Builder::from_env();
    ensure!(
        names_credentials(&builder),
        "the environment has no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    );
    for key in [Key::Endpoint, Key::S3Endpoint] {
        let Some(endpoint) = builder.get_config_value(&key) else { continue };
        let url = reqwest::Url::parse(&endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let url = url.filter(|url| !endpoint.contains(['@', '?']) && url.has_host());
        let url = url.context("AWS_ENDPOINT_URL must be like https://HOST:PORT, with no login in it")?;
        let allows_http = builder.get_config_value(&Key::Client(object_store::ClientConfigKey::AllowHttp));
        let is_allowed = url.scheme() == "https" || allows_http.is_some_and(|it| it != "false");
        ensure!(is_allowed, "AWS_ENDPOINT_URL has no TLS; set AWS_ALLOW_HTTP=true if that is meant");
    }
    // The library panics on a value that cannot be in a header.
    let is_printable = |key| builder.get_config_value(&key).is_none_or(|it| it.bytes().all(|it| it.is_ascii_graphic()));
    ensure!(
        [Key::AccessKeyId, Key::SecretAccessKey, Key::Token, Key::Region].into_iter().all(is_printable),
        "the credentials or the region in the environment have a space, a line break or a character beyond ASCII"
    );
    // This fails if it has been done before.
    _ = Arc::unwrap_or_clone(edkv_secure::provider()).install_default();
    let retry = RetryConfig { max_retries: RETRIES.0, retry_timeout: RETRIES.1, ..RetryConfig::default() };
    let store = builder.with_bucket_name(name).with_retry(retry).build().map_err(discreet)?;
    Ok(Bucket { store: Arc::new(PrefixStore::new(store, prefix)), directory: None })
}

impl Objects for Bucket {
    async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        // The library would make the directory again.
        if let Some(directory) = &self.directory {
            let found = tokio::time::timeout(TIME_LIMIT, tokio::fs::metadata(directory)).await;
            found.context("it does not answer")?.context("the directory is gone")?;
        }
        in_time(self.store.put(&path.into(), bytes.into()))
            .await?
            .context("there is no such bucket or directory")
            .map(drop)
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        in_time(async { self.store.get(&path.into()).await?.bytes().await }).await
    }

    async fn has(&self, path: &str) -> Result<bool> {
        Ok(in_time(self.store.head(&path.into())).await?.is_some())
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let listing = in_time(self.store.list_with_delimiter(Some(&folder.into()))).await?;
        let listing = listing.context("there is no such bucket or directory")?;
        let paths = listing.common_prefixes.into_iter().chain(listing.objects.into_iter().map(|it| it.location));
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    async fn delete(&self, paths: Vec<String>) -> Result<()> {
        let mut deleted = self.store.delete_stream(stream::iter(paths).map(|path| Ok(path.into())).boxed());
        while in_time(async { deleted.next().await.transpose() }).await? != Some(None) {}
        Ok(())
    }

    async fn delete_folder(&self, folder: &str) -> Result<()> {
        let Some(directory) = &self.directory else { return delete_listed(self, folder).await };
        // A node that dies amid a write leaves a file that the library does not list.
        let removing = tokio::time::timeout(TIME_LIMIT, tokio::fs::remove_dir_all(directory.join(folder)));
        match removing.await.context("it does not answer")? {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// The outcome of `request`, which is `None` if it found no object.
async fn in_time<T>(request: impl Future<Output = object_store::Result<T>>) -> Result<Option<T>> {
    match tokio::time::timeout(TIME_LIMIT, request).await.context("it does not answer")? {
        Ok(outcome) => Ok(Some(outcome)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(discreet(error)),
    }
}

/// `error` in words that hold no credential, with its first cause.
fn discreet(error: impl std::error::Error) -> anyhow::Error {
    let causes = std::iter::successors(error.source(), |it| it.source());
    let (text, cause) = (error.to_string(), causes.last().map(ToString::to_string));
    let text = match cause.filter(|cause| !text.contains(cause)) {
        Some(cause) => format!("{text}: {cause}"),
        None => text,
    };
    anyhow!(without_secrets(&text))
}

/// A server's reply may repeat the key's id and the session's token, and a URL's query may hold a token too. So of a reply
/// only the status and the code are kept.
fn without_secrets(text: &str) -> String {
    const BEFORE_STATUS: &str = "non-2xx status code: ";
    let (text, code) = match text.split_once(BEFORE_STATUS) {
        Some((request, reply)) => {
            let code = reply.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<')).map(|it| it.0);
            let code = code.filter(|code| code.len() < 64 && code.bytes().all(|it| it.is_ascii_alphabetic()));
            (format!("{request}{BEFORE_STATUS}{}", reply.split(':').next().unwrap_or_default()), code)
        }
        None => (text.split('<').next().unwrap_or_default().to_owned(), None),
    };
    let words = text.split_whitespace().map(|word| word.split('?').next().unwrap_or_default());
    Vec::from_iter(words.chain(code)).join(" ")
}

#[cfg(test)]
mod tests {
    use edkv_cluster::ClusterId;

    use super::*;
    use crate::{Archive, Name, Volume};

    #[tokio::test]
    async fn pruning_deletes_what_a_dead_node_has_half_written() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let objects = Bucket::open(&Location::Directory(directory.path().into())).await?;
        let archive = Archive { objects, cluster: ClusterId(7) };
        let path = |good_until| archive.path_of(Name { number: 0, volume: Volume { good_until, id: 1 } });
        for path in [path(9), path(10), format!("{}/moments/{:015}", archive.cluster, 10)] {
            archive.objects.put(&path, Bytes::new()).await?;
        }
        let [stale, needed] = [9, 10].map(|good_until| directory.path().join(path(good_until)));
        std::fs::write(stale.with_file_name("000000000001#1"), "half")?;
        archive.prune(20, Duration::from_millis(5)).await?;
        assert!(needed.exists() && !stale.parent().is_some_and(FilePath::exists));
        Ok(())
    }

    #[test]
    fn half_of_a_source_of_credentials_is_none() {
        let names = |keys: &[Key]| {
            names_credentials(&keys.iter().fold(AmazonS3Builder::new(), |builder, &key| builder.with_config(key, "x")))
        };
        let web = [Key::WebIdentityTokenFile, Key::RoleArn];
        let container = [Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile];
        assert!(names(&web) && names(&container) && !names(&[]));
        for half in web.into_iter().chain(container) {
            assert!(!names(&[half]), "{half:?}");
        }
    }

    #[test]
    fn an_error_keeps_the_status_and_the_code_and_nothing_that_the_server_repeats() {
        let error = "Error performing POST https://sts/?WebIdentityToken=SECRET in 2ms - Server returned non-2xx status \
                     code: 403 Forbidden: SECRET <Error><Code>SignatureDoesNotMatch</Code>\n<AWSAccessKeyId>SECRET";
        let shown = "Error performing POST https://sts/ in 2ms - Server returned non-2xx status code: 403 Forbidden \
                     SignatureDoesNotMatch";
        assert_eq!(without_secrets(error), shown);
        assert_eq!(without_secrets("error response: <Error>SECRET</Error>"), "error response:");
    }
}
