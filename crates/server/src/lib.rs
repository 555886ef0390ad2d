//! The ways into a coordinator: HTTP with the web console, the PostgreSQL wire and Flight SQL.
//!
//! They share one port, which `listen` sorts by the first byte of each connection, and one `Gateway`, which
//! holds everything that must not differ between them: who may do what, the limits, and what is counted.
//! Each of them only translates. None plans a query or talks to a worker, and none outlives its client:
//! a closed connection drops the query's stream, which is what cancels it.

mod audit;
mod cells;
mod delimited;
mod door;
mod flight;
mod gateway;
mod held;
mod http;
mod instants;
mod ipc;
mod listen;
mod liveness;
mod metrics;
mod named;
mod oidc;
mod picking;
mod postgres;
mod precision;
mod relations;
mod revocations;
mod seal;
mod status;
mod text;
mod tls;
mod tokens;
mod uptake;
mod weight;
mod whole;
mod wrapper;

pub use ballpark_cluster::Role;
pub use cells::csv_line;
pub use http::{Export, FILES_KEY, GiveUp, ImportLine, ImportRequest, Sources};
pub use listen::serve;
pub use oidc::OidcOptions;
pub use seal::Seal;
pub use status::{ColumnStatus, Jump, NodeStatus, Reach, Status, TableStatus, Versions};
pub use text::{only_reads, statements, tokens};
pub use tls::Tls;
pub use tokens::{Tokens, parse_role};
pub use whole::names_of_bounds;
