//! Tests on the embedded backend. Those on etcd need real members, and are among the binary's tests.

mod commits;
mod embedded;
mod ids;
mod masks;
mod mirror;
mod parts;
mod past;
mod placement;
mod replicas;
mod segments;
mod versions;
mod zones;

use crate::Worker;

fn worker(number: usize, host: usize) -> Worker {
    Worker {
        name: format!("worker-{number}"),
        host: format!("host-{host}"),
        zone: None,
        address: format!("127.0.0.1:{}", 10_000 + number),
        disk: format!("disk-{number}"),
        joined: 0,
        retiring: false,
    }
}
