//! What crosses a link: postcard messages in gRPC frames.
//!
//! A reply is always a `Result`, so a handler's error arrives as it was made. A gRPC status means that
//! the link failed, and never that the handler did.

use std::io;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_timezone::RELEASE;
use bytes::{Buf, BufMut, Bytes};
use http::{HeaderMap, HeaderName, HeaderValue};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

/// Something that one node asks of another. Keep bulk data in `Bytes`: serde walks a `Vec<u8>` a byte
/// at a time.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique in the cluster, and fit for a URL's path.
    const METHOD: &'static str;
    /// Otherwise only a coordinator may.
    const WORKERS_MAY_ASK: bool = false;
    /// Then it is not sent to whoever has only a worker's key, as one might that has taken a coordinator's address.
    const IS_FOR_COORDINATORS: bool = false;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Whether a request that may be either a call or a task should be a task, and stop when its asker is out of reach.
    fn wants_a_lease(&self) -> bool {
        false
    }
}

/// Postcard does not describe itself, so this must rise whenever any message changes shape.
pub(crate) const PROTOCOL: HeaderValue = HeaderValue::from_static("19");
pub(crate) const PROTOCOL_HEADER: HeaderName = HeaderName::from_static("ballpark-protocol");
/// Names the release of the sender's time zone rules. Nodes that differ in those would put one row in different days.
pub(crate) const TIME_ZONES_HEADER: HeaderName = HeaderName::from_static("ballpark-time-zones");

/// Marks a request as a task, and names its lease.
pub(crate) const LEASE_HEADER: &str = "ballpark-lease";

/// The size of a reply, which its asker learns before it reads any of it.
pub(crate) const BYTES_HEADER: &str = "ballpark-bytes";

pub(crate) const CALL_PATH: &str = "/ballpark.Node/";
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// HTTP/2 flow control. One stream's window keeps a fast link full. The connection's is so much larger
/// that streams whose readers are busy cannot use it up and stall the others.
pub(crate) const STREAM_WINDOW: u32 = 4 << 20;
pub(crate) const CONNECTION_WINDOW: u32 = 1 << 30;
pub(crate) const FRAME_BYTES: u32 = 64 << 10;
/// Requests at once on one connection. As many may be cancelled at once, which HTTP/2 libraries take
/// for an attack unless told otherwise.
pub(crate) const MAX_STREAMS: u32 = 8192;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    tune(&socket).map(|()| socket)
}

/// For both ends of a connection.
///
/// TCP doubles its pause at each retransmission, so a connection that lost a packet to a cut of 15 s stays stuck for
/// 10 s after it. Pulses do not find that out if they have a connection of their own, or none was due during the cut.
/// So the kernel is told to give up on it, and the next request opens another.
pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(5);
        socket2::SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR))?;
    }
    socket.set_nodelay(true)
}

/// Why a request with these headers cannot be understood, if it cannot.
pub(crate) fn protocol_mismatch(headers: &HeaderMap) -> Option<Status> {
    if let Some(theirs) = headers.get(TIME_ZONES_HEADER).filter(|theirs| *theirs != RELEASE) {
        return Some(Status::failed_precondition(format!(
            "it has the time zone rules of {RELEASE:?} and was asked by a node with those of {theirs:?}; \
             run the same build of Ballpark on every node"
        )));
    }
    let theirs = headers.get(PROTOCOL_HEADER).cloned().unwrap_or(HeaderValue::from_static("none"));
    (theirs != PROTOCOL).then(|| {
        Status::failed_precondition(format!(
            "it speaks version {PROTOCOL:?} of the node protocol and was asked in version {theirs:?}; \
             run the same release of Ballpark on every node"
        ))
    })
}

pub(crate) fn encode<T: Serialize>(message: &T) -> Result<Bytes> {
    let size = postcard::experimental::serialized_size(message).map_err(Error::bug)?;
    if size > MAX_MESSAGE_BYTES {
        let advice = "ask for fewer groups or rows";
        return Err(Error::user(Code::TooLarge, format!("a message of {size} bytes is too large; {advice}")));
    }
    let mut bytes = vec![0; size];
    postcard::to_slice(message, &mut bytes).map_err(Error::bug)?;
    Ok(bytes.into())
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let malformed = |why: &dyn std::fmt::Display| {
        let advice = "check that every node runs the same release of Ballpark";
        Error::bug(format!("malformed {}: {why}; {advice}", std::any::type_name::<T>()))
    };
    match postcard::take_from_bytes(bytes) {
        Ok((message, [])) => Ok(message),
        Ok(_) => Err(malformed(&"bytes left over")),
        Err(error) => Err(malformed(&error)),
    }
}

/// A failure as a reply to any request: the encoding of `Err` does not depend on the `Ok` type.
pub(crate) fn encode_error(error: Error) -> Bytes {
    encode(&Err::<(), _>(error)).unwrap_or_default()
}

/// Frames messages that are already encoded.
#[derive(Clone, Copy)]
pub(crate) struct Frames;

impl Codec for Frames {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Frames {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, frame: &mut EncodeBuf<'_>) -> Result<(), Status> {
        frame.put_slice(&message);
        Ok(())
    }
}

impl Decoder for Frames {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, frame: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(frame.copy_to_bytes(frame.remaining())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_time_zone_rules_are_refused() {
        let with_rules = |release| {
            let rules = (TIME_ZONES_HEADER, HeaderValue::from_static(release));
            protocol_mismatch(&HeaderMap::from_iter([(PROTOCOL_HEADER, PROTOCOL), rules]))
        };
        assert!(with_rules(RELEASE).is_none());
        assert!(with_rules("2025b").unwrap().message().contains("2025b"));
    }

    #[test]
    fn another_version_is_refused_with_both_numbers() {
        let speaking = |version| HeaderMap::from_iter([(PROTOCOL_HEADER, version)]);
        assert!(protocol_mismatch(&speaking(PROTOCOL)).is_none());
        assert!(protocol_mismatch(&HeaderMap::new()).is_some());
        let refusal = protocol_mismatch(&speaking(HeaderValue::from_static("999"))).unwrap();
        assert!(refusal.message().contains("999") && refusal.message().contains(PROTOCOL.to_str().unwrap()));
    }
}
