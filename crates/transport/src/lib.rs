//! How nodes talk to each other.
//!
//! Each node serves one gRPC port, under mutual TLS. A [`Router`] answers on it, and [`Peers`] asks.
//! There are two ways to ask:
//!
//! - A **call** is a plain request and reply: store this segment, send me that one.
//! - A **task** is a query's work. It runs under a [`Lease`] that the asker renews for as long as it
//!   wants the reply, so the work stops by itself when the asker is gone or cannot be heard.
//!
//! Neither has a time limit, since an honest request may take long. Instead the asker checks that the
//! node is alive while it waits (`link`), and gives up on a node that has fallen silent.
//!
//! The same links carry the stages of plans that datafusion-distributed makes and runs (`stages`).
//!
//! A worker that cannot reach another goes through a coordinator that can (`way`, `relay`), and its callers notice nothing.
//!
//! Nothing else here retries. Only the caller knows which other node could answer. But what callers add because a node is
//! late is paid from one [`Budget`], and one [`Judge`] says which nodes are slow.

mod backoff;
mod budget;
mod credentials;
mod examination;
mod judge;
mod lease;
mod link;
mod peers;
mod pulses;
mod relay;
mod router;
mod server;
mod stages;
mod way;
mod wire;

pub use backoff::Backoff;
pub use budget::{Budget, Extra};
pub use credentials::Credentials;
pub use judge::{Judge, Showing};
pub use lease::{Lease, awake_for};
pub use link::Traffic;
pub use peers::Peers;
pub use pulses::start_pulse_thread;
pub use router::Router;
pub use server::recent_mismatch;
pub use stages::StageHost;
pub use wire::Request;
