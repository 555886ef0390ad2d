//! Sending a request whose body may take longer than the store's time limit, on a slow link or beside others. It times out only
//! once its bytes have stopped flowing.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Client};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

pub const LEAST_BYTES: usize = 1 << 20;
const STEP_BYTES: usize = 64 << 10;
/// It takes the place of the client's own limit.
const NEVER: Duration = Duration::from_secs(365 * 86_400);

pub async fn send(client: &Client, request: HttpRequest, limit: Duration) -> Result<HttpResponse, HttpError> {
    let (mut head, body) = request.into_parts();
    let (body, began) = (HttpResponseBody::new(body).bytes().await?, Instant::now());
    head.headers.insert(CONTENT_LENGTH, body.len().into());
    let (progress, last_step) = watch::channel(began);
    let steps: Vec<Bytes> = body.chunks(STEP_BYTES).map(|step| body.slice_ref(step)).collect();
    let steps =
        stream::iter(steps).inspect(move |_| _ = progress.send(Instant::now())).map(Ok::<_, Infallible>);
    let request = client.request(head.method, head.uri.to_string()).headers(head.headers).timeout(NEVER);
    let exchange = async {
        let reply = request.body(Body::wrap_stream(steps)).send().await?;
        let (status, headers) = (reply.status(), reply.headers().clone());
        let mut whole = HttpResponse::new(reply.bytes().await?.into());
        (*whole.status_mut(), *whole.headers_mut()) = (status, headers);
        Ok::<_, reqwest::Error>(whole)
    };
    // What the system has buffered may take as long again as the rest has.
    let deadline = || {
        let last = *last_step.borrow();
        last + (last - began) + limit
    };
    let stall = async {
        while Instant::now() < deadline() {
            sleep_until(deadline()).await;
        }
    };
    tokio::select! {
        outcome = exchange => outcome.map_err(|error| {
            let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Interrupted };
            HttpError::new(kind, error.without_url())
        }),
        () = stall => Err(HttpError::new(HttpErrorKind::Timeout, std::io::Error::from(std::io::ErrorKind::TimedOut))),
    }
}
