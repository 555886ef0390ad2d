//! `pg_backend_pid()`, and the calls that stop the statement of such a backend. That is how Superset's *Stop* works.
//!
//! Only a connection with the same token may stop another's. So each connection also listens for cancels under a key that is made
//! of its token and its number, and any coordinator that is shown the token can make that key again.

use ballpark_cluster::Interrupt;
use ballpark_error::{Code, Error, Result};
use sha2::{Digest, Sha256};

/// The bits of a number that tell whose it is. The others are random.
const SIGNATURE: i32 = (1 << 8) - 1;

/// The key of a new connection. Its `connection` is what `pg_backend_pid()` gives.
pub fn new_key(token: &str) -> Interrupt {
    key(rand::random_range(SIGNATURE + 1..i32::MAX), token)
}

/// The key of another connection with this token. A number of another token's that passes for one finds no connection.
pub fn key_of(pid: i32, token: &str) -> Result<Interrupt> {
    Some(key(pid, token)).filter(|key| key.connection == pid).ok_or_else(|| {
        let advice = "to stop anybody else's query, use `ballpark cancel`";
        Error::user(
            Code::Unsupported,
            format!("{pid} is no pg_backend_pid() of a connection with this token; {advice}"),
        )
    })
}

fn key(pid: i32, token: &str) -> Interrupt {
    let random = pid & !SIGNATURE;
    let secret =
        Sha256::new_with_prefix("backend").chain_update(random.to_le_bytes()).chain_update(token).finalize();
    Interrupt { connection: random | i32::from(secret[0]), secret: secret[1..].to_vec() }
}
