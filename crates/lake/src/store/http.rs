//! The HTTP layer under the stores' client. Every request passes through it, whether it lists, reads or writes.
//!
//! It waits out a store that is busy or silent, signs a request again if its credentials were renewed meanwhile, and
//! drops the replies that the client would misread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::header::{ACCEPT_ENCODING, ETAG, HeaderValue, LOCATION};
use reqwest::{Method, StatusCode};

use super::aws::Profile;
use super::client::{following_no_redirect, time_limit};
use super::large_request;
use super::retry::{is_busy, pauses};
use crate::odd_keys;

/// The stores' client repeats an interrupted request only if it takes that for idempotent, which many writes are not.
const INTERRUPTIONS_OF_A_WRITE: usize = 2;

static UNANSWERED_REMOVALS: AtomicU64 = AtomicU64::new(0);

/// How many of this process's requests to remove objects may still be on their way. A gateway's error leaves that open too.
pub fn unanswered_removals() -> u64 {
    UNANSWERED_REMOVALS.load(Ordering::Relaxed)
}

#[derive(Debug, Default)]
pub struct Connector {
    pub profile: Option<Arc<Profile>>,
    /// Google's store otherwise unpacks an object that it keeps in gzip, and then gives no range of it.
    pub accepts_gzip: bool,
}

#[derive(Debug)]
struct Service {
    client: reqwest::Client,
    time_limit: Option<Duration>,
    profile: Option<Arc<Profile>>,
    accepts_gzip: bool,
}

/// The stores' client has no kind of error for a listing that the user may not have.
#[derive(Debug)]
pub struct ListingRefused(String);

impl std::fmt::Display for ListingRefused {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for ListingRefused {}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let unusable = |source| object_store::Error::Generic { store: "HTTP client", source };
        let (client, time_limit) = (following_no_redirect(options).map_err(unusable)?, time_limit(options));
        let (profile, accepts_gzip) = (self.profile.clone(), self.accepts_gzip);
        Ok(HttpClient::new(Service { client, time_limit, profile, accepts_gzip }))
    }
}

#[async_trait]
impl HttpService for Service {
    /// Any request may be repeated, since a write here always puts the same bytes in the same place.
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut pauses, mut interruptions) = (pauses(), 0..INTERRUPTIONS_OF_A_WRITE);
        loop {
            let outcome = self.attempt(request.clone()).await;
            let is_answered = |reply: &HttpResponse| {
                !reply.status().is_server_error() && reply.status() != StatusCode::REQUEST_TIMEOUT
            };
            if is_removal(&request) && !outcome.as_ref().is_ok_and(is_answered) {
                UNANSWERED_REMOVALS.fetch_add(1, Ordering::Relaxed);
            }
            let is_worth_repeating = match outcome.as_ref().map(HttpResponse::status) {
                // S3 answers an expired token with the first of these, and a revoked key with the second.
                Ok(StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN) => {
                    self.profile.as_ref().is_some_and(|profile| profile.sign_if_renewed(&mut request))
                }
                Ok(status) => is_busy(status),
                Err(error) if error.kind() == HttpErrorKind::Interrupted => {
                    !request.method().is_safe() && interruptions.next().is_some()
                }
                Err(error) => has_hung(error),
            };
            match pauses.next().filter(|_| is_worth_repeating) {
                Some(pause) => tokio::time::sleep(pause).await,
                None if is_listing(&request) => return checked_listing(outcome?).await,
                None => return outcome,
            }
        }
    }
}

impl Service {
    async fn attempt(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_download = request.method() == Method::GET && !is_listing(&request);
        let is_write = [Method::PUT, Method::POST].contains(request.method());
        if self.accepts_gzip && request.method().is_safe() && is_of_an_object(&request) {
            request.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        let reply =
            match self.time_limit.filter(|_| request.body().content_length() >= large_request::LEAST_BYTES) {
                Some(limit) => large_request::send(&self.client, request, limit).await?,
                None => self.client.call(request).await?,
            };
        if reply.status().is_redirection() && reply.headers().contains_key(LOCATION) {
            let mut refusal =
                HttpResponse::new(String::from("it sent a redirect, which is not followed").into());
            *refusal.status_mut() = StatusCode::FORBIDDEN;
            return Ok(refusal);
        }
        // The client resumes a download by its tag, but gives up on any other reply that stalls or breaks off.
        if is_download && reply.headers().contains_key(ETAG) {
            return Ok(reply);
        }
        let (mut head, body) = reply.into_parts();
        let body = body.bytes().await.map_err(|error| match error.kind() {
            HttpErrorKind::Timeout => error,
            _ => HttpError::new(HttpErrorKind::Interrupted, error),
        })?;
        let has_code = |code: &str| String::from_utf8_lossy(&body).contains(&format!("<Code>{code}</Code>"));
        head.status = match head.status {
            // S3 gives the status of a bad request to an upload that has hung.
            StatusCode::BAD_REQUEST if has_code("RequestTimeout") => StatusCode::REQUEST_TIMEOUT,
            // Another write of the object is under way, and S3 asks to be tried again.
            StatusCode::CONFLICT
                if has_code("OperationAborted") || has_code("ConditionalRequestConflict") =>
            {
                StatusCode::SERVICE_UNAVAILABLE
            }
            // It may also send the status of a write before it knows the outcome.
            StatusCode::OK
                if is_write
                    && ["InternalError", "SlowDown", "ServiceUnavailable"].into_iter().any(has_code) =>
            {
                StatusCode::SERVICE_UNAVAILABLE
            }
            status => status,
        };
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Whether the store took the connection, and then did not answer in time.
fn has_hung(error: &HttpError) -> bool {
    let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<reqwest::Error>());
    error.kind() == HttpErrorKind::Timeout && !cause.is_some_and(reqwest::Error::is_connect)
}

fn asks_for(request: &HttpRequest, any_of: &[&str]) -> bool {
    request.uri().query().unwrap_or_default().split('&').any(|part| any_of.contains(&part))
}

fn is_listing(request: &HttpRequest) -> bool {
    asks_for(request, &["list-type=2", "comp=list"])
}

/// Of a request that reads. One for a machine's credentials has this header.
fn is_of_an_object(request: &HttpRequest) -> bool {
    !is_listing(request) && !request.headers().contains_key("metadata-flavor")
}

fn is_removal(request: &HttpRequest) -> bool {
    request.method() == Method::DELETE || asks_for(request, &["delete", "delete=", "comp=batch"])
}

/// The stores' client would take any other document for an empty last page. A store may send an error so, and a gateway a page.
async fn checked_listing(listing: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = listing.into_parts();
    let body = body.bytes().await?;
    if matches!(head.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
        let refusal = ListingRefused(format!("{}: {}", head.status, String::from_utf8_lossy(&body)));
        return Err(HttpError::new(HttpErrorKind::Unknown, refusal));
    }
    if !head.status.is_success() {
        return Ok(HttpResponse::from_parts(head, body.into()));
    }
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
