//! Object stores: reaching them, and which of them a cluster may reach.
//!
//! A place is written as users write it, with no escapes: `/data/events`, or `s3://bucket/events`. Credentials come
//! from the environment of the process that reads, and are never sent from one process to another.

mod aws;
mod bucket;
mod client;
mod http;
mod large_request;
mod parts;
mod retry;

use std::io::Read;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use futures::StreamExt;
use itertools::Itertools;
use moka::sync::Cache;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::path::Path;
use object_store::{ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

pub use self::bucket::{Bucket, Found, Listed};
use self::http::{Connector, ListingRefused};
pub(crate) use self::retry::{CONNECTION_RETRIES, is_busy, pauses};

const S3: [&str; 2] = ["s3", "s3a"];
const AZURE: [&str; 4] = ["az", "azure", "abfs", "abfss"];
/// A store's client reads its settings and Google's key file only when it is made, so a node makes it again after this long.
const CLIENT_LIFETIME: Duration = Duration::from_secs(300);

/// Whether this is a place in an object store.
pub fn is_remote(place: &str) -> bool {
    let scheme = place.split_once("://").map_or("", |(scheme, _)| scheme);
    scheme == "gs" || S3.contains(&scheme) || AZURE.contains(&scheme)
}

/// The one spelling of a place in a store, by which its files are told apart. A bucket has several schemes, and a key may
/// follow it after two slashes, as `"$BUCKET/$PREFIX"` gives it. Any other place stays as it is.
pub fn canonical(place: &str) -> String {
    let Some((scheme, rest)) = place.split_once("://").filter(|_| is_remote(place)) else {
        return place.into();
    };
    let (bucket, key) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    let scheme = match scheme {
        _ if S3.contains(&scheme) => "s3",
        _ if !AZURE.contains(&scheme) => scheme,
        // It names its account too.
        _ if bucket.contains('@') => "abfss",
        _ => "az",
    };
    format!("{scheme}://{bucket}{key:.1}{}", key.trim_start_matches('/'))
}

pub(crate) fn is_same_bucket(a: &str, b: &str) -> bool {
    matches!((split(a), split(b)), (Ok((a, _)), Ok((b, _))) if canonical(a) == canonical(b))
}

/// The places that an admin lets a cluster's nodes read. Only object stores can be among them, so that no user can make a
/// node read its own disk or call an address of the user's choosing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Places(Vec<String>);

impl Places {
    pub fn new(prefixes: &[String]) -> Result<Self> {
        prefixes.iter().try_for_each(|prefix| split(prefix).map(drop)).map(|()| Self(prefixes.into()))
    }

    pub fn allow(&self, place: &str) -> bool {
        split(place).is_ok_and(|(bucket, key)| {
            self.0
                .iter()
                .flat_map(|it| split(it))
                .any(|(allowed, prefix)| is_same_bucket(allowed, bucket) && key.prefix_matches(&prefix))
        })
    }
}

/// `s3://bucket`, and the rest. A key with `..` in it is refused.
pub(crate) fn split(place: &str) -> Result<(&str, Path)> {
    let refusal = |why: &str| Error::user(Code::BadRequest, format!("{}: {why}", without_secrets(place)));
    let Some((scheme, rest)) = place.split_once("://").filter(|_| is_remote(place)) else {
        return Err(refusal("this is not a place in an object store, such as s3://bucket/folder"));
    };
    let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
    if bucket.is_empty() || !bucket.chars().all(|it| it.is_ascii_alphanumeric() || "._-@".contains(it)) {
        return Err(refusal("this is no name of a bucket; credentials belong in the environment"));
    }
    let key = Path::parse(key).map_err(|_| refusal("a key may have no empty part, no . and no .."))?;
    Ok((&place[..scheme.len() + "://".len() + bucket.len()], key))
}

/// The store of a remote place, and its key there. Stores are kept, with their connections and tokens.
pub(crate) fn store_of(place: &str) -> Result<(Arc<dyn ObjectStore>, Path)> {
    static STORES: LazyLock<Cache<String, Arc<dyn ObjectStore>>> =
        LazyLock::new(|| Cache::builder().time_to_live(CLIENT_LIFETIME).build());
    let (bucket, key) = split(place)?;
    let store = STORES.try_get_with_by_ref(bucket, || connect(bucket));
    Ok((store.map_err(|error| Error::user(Code::BadStore, without_secrets(error)))?, key))
}

fn connect(bucket: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    let retry = RetryConfig {
        retry_timeout: retry::PATIENCE,
        max_retries: CONNECTION_RETRIES,
        ..RetryConfig::default()
    };
    Ok(match bucket.split_once("://").map_or("", |(scheme, _)| scheme) {
        "gs" => Arc::new(
            GoogleCloudStorageBuilder::from_env()
                .with_url(bucket)
                .with_retry(retry)
                .with_http_connector(Connector { accepts_gzip: true, profile: None })
                .build()?,
        ),
        scheme if S3.contains(&scheme) => {
            let (builder, profile) = aws::builder();
            Arc::new(
                builder
                    .with_url(bucket)
                    .with_retry(retry)
                    .with_http_connector(Connector { profile, accepts_gzip: false })
                    .build()?,
            )
        }
        _ => Arc::new(
            MicrosoftAzureBuilder::from_env()
                .with_url(bucket)
                .with_retry(retry)
                .with_http_connector(Connector::default())
                .build()?,
        ),
    })
}

/// Writes an object, which appears whole or not at all.
pub fn upload(place: &str, mut content: impl Read) -> Result<()> {
    let (store, key) = store_of(place)?;
    // An object with the name of a folder would hide its files from a load. A writer need not be allowed to list.
    if place.ends_with('/') || key.is_root() || matches!(wait(store.list(Some(&key)).next()), Some(Ok(_))) {
        let message = format!(
            "{place} is a folder; name a file in it, such as {}/rows.parquet",
            place.trim_end_matches('/')
        );
        return Err(Error::user(Code::BadRequest, message));
    }
    let next_piece = || {
        let mut piece = Vec::new();
        let read = content.by_ref().take(parts::PIECE_BYTES as u64).read_to_end(&mut piece);
        read.map(|bytes| (bytes > 0).then(|| piece.into())).map_err(Error::from).transpose()
    };
    parts::write(&store, &key, std::iter::from_fn(next_piece)).map_err(|error| error.during(place))
}

/// Requests have threads of their own, so that a large read delays no query's messages.
pub(crate) fn wait<F: Future>(request: F) -> F::Output {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(2).thread_name("object-store").enable_all().build().expect("threads can start")
    });
    RUNTIME.block_on(request)
}

pub(crate) fn failure(error: object_store::Error) -> Error {
    use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
    let detail = without_secrets(&error);
    let is_refusal = matches!(error, PermissionDenied { .. } | Unauthenticated { .. })
        || causes(&error).any(|cause| cause.is::<ListingRefused>());
    match error {
        NotFound { .. } => Error::user(Code::BadFile, "the store has no such object"),
        Precondition { .. } => changed(),
        _ if is_refusal => {
            Error::user(Code::BadStore, format!("the store refused; check the credentials ({detail})"))
        }
        _ => Error::transient(Code::StoreUnreachable, format!("the store failed ({detail})")),
    }
}

/// The error itself, and then each that led to it.
pub(crate) fn causes<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> impl Iterator<Item = &'a (dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error), |error| error.source())
}

/// For a look at what need not be there, and may be closed to the user. Only a store that failed leaves the question open.
pub(crate) fn if_readable<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_transient() => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

pub(crate) fn changed() -> Error {
    Error::user(Code::SourceChanged, "it changed while it was being loaded; load it once it is whole")
}

/// For a file that was there when it was listed.
pub(crate) fn gone() -> Error {
    Error::user(
        Code::SourceChanged,
        "there is no such object or file, though it was listed; was it just removed?",
    )
}

/// A URL may carry a password, or a signature in its query, and a store's refusal may quote the whole request.
pub(crate) fn without_secrets(message: impl ToString) -> String {
    let message = message.to_string();
    let (words, document) = message.split_once('<').unwrap_or((&message, ""));
    let word = |word: &str| {
        let Some((scheme, rest)) = word.split_once("://") else { return word.to_owned() };
        let rest = rest.split('?').next().unwrap_or_default();
        let after_password = rest.rsplit_once('@').filter(|(user, _)| user.contains(':'));
        format!("{scheme}://{}", after_password.map_or(rest, |(_, place)| place))
    };
    let code = document.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    words.split_whitespace().map(word).chain(code.map(String::from)).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lies_under_a_named_place_is_allowed() {
        let places = Places::new(&["s3://lake/events/".into(), "gs://other".into()]).unwrap();
        for inside in ["s3://lake/events/a.parquet", "s3://lake/events/year=2026/a", "gs://other/a"] {
            assert!(places.allow(inside), "{inside}");
        }
        let outside = [
            "s3://lake/events-private/a",
            "s3://lake/events/../payroll/a",
            "s3://lake.evil/events/a",
            "s3://lake@evil/events/a",
            "gs://lake/events/a",
            "gs://others/a",
            "/etc/passwd",
            "file:///etc/passwd",
            "http://169.254.169.254/",
        ];
        assert_eq!(outside.iter().find(|place| places.allow(place)), None);
        assert!(Places::new(&["/".into()]).is_err() && Places::new(&["https://example.com".into()]).is_err());
    }

    #[test]
    fn messages_lose_passwords_signatures_and_quoted_requests() {
        let message = "GET https://me:pw@host/a?sig=abc failed: <Error><Code>Denied</Code><Token>t</Token>";
        assert_eq!(without_secrets(message), "GET https://host/a failed: Denied");
    }
}
