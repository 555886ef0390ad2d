//! Object stores: reaching them, and which of them a cluster may reach.
//!
//! A place is written as users write it, with no escapes: `/data/events`, or `s3://bucket/events`. Credentials come
//! from the environment of the process that reads, and are never sent from one process to another.

use std::collections::HashMap;
use std::io::Read;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use ballpark_error::{Error, Result};
use itertools::Itertools;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::buffered::BufWriter;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tower_http::follow_redirect::RequestUri;
use url::Url;

use crate::odd_keys;

const S3: [&str; 2] = ["s3", "s3a"];
const AZURE: [&str; 4] = ["az", "azure", "abfs", "abfss"];
/// For how long one request is tried again. After that the load fails, and can be resumed.
const PATIENCE: Duration = Duration::from_secs(30);

/// Whether this is a place in an object store.
pub fn is_remote(place: &str) -> bool {
    let scheme = place.split_once("://").map_or("", |(scheme, _)| scheme);
    scheme == "gs" || S3.contains(&scheme) || AZURE.contains(&scheme)
}

/// Whether both lie in one bucket, however its scheme is spelled.
pub(crate) fn is_same_bucket(a: &str, b: &str) -> bool {
    fn bucket(place: &str) -> Option<(bool, bool, &str)> {
        let (scheme, name) = split(place).ok()?.0.split_once("://")?;
        Some((S3.contains(&scheme), AZURE.contains(&scheme), name))
    }
    bucket(a).is_some() && bucket(a) == bucket(b)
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
                .any(|(allowed, prefix)| allowed == bucket && key.prefix_matches(&prefix))
        })
    }
}

/// `s3://bucket`, and the rest. A key with `..` in it is refused.
pub(crate) fn split(place: &str) -> Result<(&str, Path)> {
    let refusal = |why: &str| Error::user("bad_request", format!("{}: {why}", without_secrets(place)));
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
    static STORES: LazyLock<Mutex<HashMap<String, Arc<dyn ObjectStore>>>> = LazyLock::new(Mutex::default);
    let (bucket, key) = split(place)?;
    let mut stores = STORES.lock();
    if !stores.contains_key(bucket) {
        let unusable = |error: object_store::Error| Error::user("bad_store", without_secrets(error));
        stores.insert(bucket.into(), connect(bucket).map_err(unusable)?);
    }
    Ok((stores[bucket].clone(), key))
}

fn connect(bucket: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    let retry = RetryConfig { retry_timeout: PATIENCE, max_retries: 8, ..RetryConfig::default() };
    Ok(match bucket.split_once("://").map_or("", |(scheme, _)| scheme) {
        "gs" => Arc::new(
            GoogleCloudStorageBuilder::from_env()
                .with_url(bucket)
                .with_retry(retry)
                .with_http_connector(NoRedirects)
                .build()?,
        ),
        scheme if S3.contains(&scheme) => {
            Arc::new(s3().with_url(bucket).with_retry(retry).with_http_connector(NoRedirects).build()?)
        }
        _ => Arc::new(
            MicrosoftAzureBuilder::from_env()
                .with_url(bucket)
                .with_retry(retry)
                .with_http_connector(NoRedirects)
                .build()?,
        ),
    })
}

/// A redirect can lead to any place, allowed or not. The stores' client cannot be told to follow none, so what it brings
/// back from elsewhere is dropped unread.
#[derive(Debug)]
struct NoRedirects;

#[derive(Debug)]
struct Direct(HttpClient);

impl HttpConnector for NoRedirects {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Direct(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Direct {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Url::parse(&request.uri().to_string());
        let mut query = request.uri().query().unwrap_or_default().split('&');
        let is_listing = query.any(|part| ["list-type=2", "comp=list"].contains(&part));
        let reply = self.0.execute(request).await?;
        if reply.extensions().get().is_none_or(|RequestUri(from)| Url::parse(&from.to_string()) == asked) {
            return if is_listing && reply.status().is_success() {
                checked_listing(reply).await
            } else {
                Ok(reply)
            };
        }
        let mut refusal = HttpResponse::new(String::from("it sent a redirect, which is not followed").into());
        *refusal.status_mut() = reqwest::StatusCode::FORBIDDEN;
        Ok(refusal)
    }
}

/// The stores' client would take any other document for an empty last page. A store may send an error so, and a gateway a page.
async fn checked_listing(listing: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = listing.into_parts();
    let body = body.bytes().await.map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
    let is_listing = |text: &&str| {
        ["ListBucket", "ListObjects", "EnumerationResults"]
            .iter()
            .any(|root| text.contains(&format!("<{root}")))
    };
    let failure = |why| Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(why)));
    match str::from_utf8(&body).ok().filter(is_listing) {
        Some(text) if is_dead_end(text) => failure("its listing goes on, but has no token for the next page"),
        Some(text) => Ok(HttpResponse::from_parts(head, odd_keys::marked(text).into())),
        None => failure("its reply is no listing"),
    }
}

/// A store that knows only S3's first way of listing answers so, and the client would stop at its first page.
fn is_dead_end(page: &str) -> bool {
    let token = page.split_once("<NextContinuationToken>").filter(|(_, rest)| !rest.starts_with("</"));
    page.contains("<IsTruncated>true<") && token.is_none()
}

/// As with AWS's own tools: the environment first, then the profile's files, and then the machine's role.
fn s3() -> AmazonS3Builder {
    use AmazonS3ConfigKey::{AccessKeyId, Endpoint, Region, SecretAccessKey, Token};
    let mut builder = AmazonS3Builder::from_env();
    let variable = |name| std::env::var(name).ok();
    let profile = variable("AWS_PROFILE").unwrap_or("default".into());
    let files = [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")];
    let files = files.map(|(named_by, usual)| {
        let path = variable(named_by).or_else(|| Some(format!("{}/.aws/{usual}", variable("HOME")?)))?;
        ini::Ini::load_from_file_noescape(path).ok()
    });
    let setting = |name: &str| {
        let sections = [profile.clone(), format!("profile {profile}")];
        let mut places = files.iter().flatten().cartesian_product(sections);
        places.find_map(|(file, section)| file.get_from(Some(section), name))
    };
    let mut settings = vec![(Region, "region"), (Endpoint, "endpoint_url")];
    if builder.get_config_value(&AccessKeyId).is_none() {
        settings.extend([
            (AccessKeyId, "aws_access_key_id"),
            (SecretAccessKey, "aws_secret_access_key"),
            (Token, "aws_session_token"),
        ]);
    }
    for (key, name) in settings {
        if let (None, Some(value)) = (builder.get_config_value(&key), setting(name)) {
            builder = builder.with_config(key, value);
        }
    }
    // Whoever names a plain endpoint has chosen it.
    let endpoints = [builder.get_config_value(&Endpoint), variable("AWS_ENDPOINT_URL_S3")];
    let is_plain = endpoints.iter().flatten().any(|endpoint| endpoint.starts_with("http://"));
    if is_plain { builder.with_allow_http(true) } else { builder }
}

/// Writes an object, which appears whole or not at all.
pub fn upload(place: &str, mut content: impl Read) -> Result<()> {
    use tokio::io::AsyncWriteExt;
    let (store, key) = store_of(place)?;
    let mut writer = BufWriter::new(store, key);
    let unreachable = |error| Error::transient("store_unreachable", without_secrets(error));
    let mut write = || {
        loop {
            let mut chunk = Vec::new();
            if content.by_ref().take(8 << 20).read_to_end(&mut chunk)? == 0 {
                return Ok(());
            }
            wait(writer.put(chunk.into())).map_err(failure)?;
        }
    };
    let written: Result<()> = write().inspect_err(|_| _ = wait(writer.abort()));
    written.and_then(|()| wait(writer.shutdown()).map_err(unreachable)).map_err(|error| error.during(place))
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
    match error {
        NotFound { .. } => Error::user("bad_file", "the store has no such object"),
        Precondition { .. } => changed(),
        PermissionDenied { .. } | Unauthenticated { .. } => {
            Error::user("bad_store", format!("the store refused; check the credentials ({detail})"))
        }
        _ => Error::transient("store_unreachable", format!("the store failed ({detail})")),
    }
}

/// For a look at what need not be there, and may be closed to the user. Only a store that failed leaves the question open.
pub(crate) fn if_readable<T>(outcome: Result<T>) -> Result<Option<T>> {
    // The stores' client has no kind of error for a listing that is refused.
    let is_refusal =
        |error: &Error| ["403 Forbidden", "401 Unauthorized"].iter().any(|it| error.message.contains(it));
    match outcome {
        Err(error) if error.code == "store_unreachable" && !is_refusal(&error) => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

pub(crate) fn changed() -> Error {
    Error::user("source_changed", "it changed while it was being loaded; load it once it is whole")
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
