//! Fuzzes the ports on which nodes hear each other. A relay records what the others really ask of one node;
//! those requests are then damaged and sent again. The node may answer anything, but it must stay up.
//!
//! A short run is a test. For a long one, set `BALLPARK_FUZZ_SECONDS`, and `BALLPARK_FUZZ_SEED` for other damage.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::body::{Body, to_bytes};
use ballpark_larkspur::{DataSet, MIX, Part};
use ballpark_transport::Credentials;
use bytes::Bytes;
use http::request::Parts;
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::{Value, json};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity, Server, ServerTlsConfig};
use tower::{BoxError, ServiceExt};

use crate::harness::Harness;

/// A gRPC message starts with a flag and its length.
const FRAME_HEADER: usize = 5;

/// Requests by their path.
type Recorded = BTreeMap<String, Vec<(Parts, Bytes)>>;

async fn send(
    node: &Channel,
    head: Parts,
    body: Body,
) -> Result<http::Response<tonic::body::Body>, BoxError> {
    Ok(node.clone().oneshot(http::Request::from_parts(head, tonic::body::Body::new(body))).await?)
}

/// Puts a relay in front of the target. Returns a way to the target itself, and the relay's address.
fn intercept(harness: &Harness, target: &str, recorded: Arc<Mutex<Recorded>>) -> Result<(Channel, String)> {
    let read = |name| fs::read(harness.cluster.dir().join("credentials").join(name));
    let authority = Certificate::from_pem(read(Credentials::AUTHORITY_FILE)?);
    let identity = Identity::from_pem(read(Credentials::CERTIFICATE_FILE)?, read(Credentials::KEY_FILE)?);
    // With a worker's, most requests would be refused unread.
    let coordinator = Identity::from_pem(read("catalog/node.pem")?, read("catalog/node.key")?);
    let incoming = TcpIncoming::bind("127.0.0.1:0".parse()?)?.with_nodelay(Some(true));

    let address = incoming.local_addr()?.to_string();
    let port = stop_and_flag(harness, target, format!("--advertise={address}"))?;
    let tls = ClientTlsConfig::new().ca_certificate(authority).identity(coordinator);
    let endpoint = Channel::from_shared(format!("https://127.0.0.1:{port}"))?.tls_config(tls)?;
    let node = endpoint.connect_lazy();

    let behind = node.clone();
    let relay = tower::service_fn(move |request: http::Request<tonic::body::Body>| {
        let (node, recorded) = (behind.clone(), recorded.clone());
        async move {
            let (head, body) = request.into_parts();
            // The rest are datafusion-distributed's streams, which stay open.
            let Some(method) = head.uri.path().strip_prefix("/ballpark.Node/") else {
                return send(&node, head, Body::new(body)).await;
            };
            let body = to_bytes(Body::new(body), usize::MAX).await?;
            recorded.lock().entry(method.into()).or_default().push((head.clone(), body.clone()));
            send(&node, head, body.into()).await
        }
    });
    let server = Server::builder().tls_config(ServerTlsConfig::new().identity(identity))?;
    tokio::spawn(server.serve_with_incoming(relay, incoming));
    harness.cluster.start(target)?;
    Ok((node, address))
}

/// Stops a node and gives it a flag for its next start. Returns its port.
fn stop_and_flag(harness: &Harness, name: &str, flag: String) -> Result<u64> {
    harness.cluster.kill(name)?;
    let manifest = &harness.cluster.dir().join("cluster.json");
    let mut cluster: Value = serde_json::from_slice(&fs::read(manifest)?)?;
    let nodes = cluster["nodes"].as_array_mut().context("no nodes")?;
    let node = nodes.iter_mut().find(|node| node["name"] == name).context("no such node")?;
    node["flags"] = json!([flag]);
    let port = node["port"].as_u64().context("no port")?;
    fs::write(manifest, cluster.to_string())?;
    Ok(port)
}

fn exercise_worker(harness: &Harness, _relay: &str, random: &mut StdRng) -> Result<()> {
    harness.load_larkspur(DataSet::new(600_000, 1), Part::WHOLE)?;
    for query in &MIX {
        harness.check(&query.draw(random).ask(&harness.duckdb)?.sql)?;
    }
    harness.check(
        "SELECT COUNT(*) FROM shipment_events a JOIN shipment_events b ON a.event_id = b.event_id + 1",
    )?;
    harness.check("SELECT DISTINCT event_type FROM shipment_events")?;
    harness.check("SELECT * FROM lanes")
}

fn exercise_coordinator(harness: &Harness, relay: &str, _: &mut StdRng) -> Result<()> {
    // A worker joins through any of the addresses that it is given.
    stop_and_flag(harness, "worker-0", format!("--join={}", [relay; 300].join(",")))?;
    for _ in 0..3 {
        harness.cluster.start("worker-0")?;
        harness.cluster.kill("worker-0")?;
    }
    harness.cluster.start("worker-0")?;
    // Each of these goes through either coordinator, and the other is then asked.
    for load in 0..8 {
        harness.load(&format!("t{load}"), "SELECT i FROM range(200000) r(i)", "--shard-key i")?;
    }
    for _ in 0..20 {
        harness.client().cancel("q-none").expect_err("there is no such query");
        harness.cluster.run(&["status"])?;
    }
    Ok(())
}

fn damaged(frame: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut message = frame[FRAME_HEADER..].to_vec();
    for _ in 0..random.random_range(1..4) {
        // In a large message, the structure is at the ends and the bulk between them.
        let near = message.len().min(1 << random.random_range(4..20));
        let reach = random.random_range(0..=near);
        let at = if random.random() { reach } else { message.len() - reach };
        let end = message.len().min(at + 1);
        let (removed, inserted) = match random.random_range(0..10) {
            0 => (at..message.len(), vec![]),
            1 => (at..end, vec![]),
            2 => (at..at, vec![random.random()]),
            // A variable-length integer of up to 64 bits, as large as its length allows.
            3 | 4 => (at..end, [vec![0xff; random.random_range(1..10)], vec![1]].concat()),
            5 | 6 => (at..end, vec![random.random()]),
            _ => (at..end, vec![random.random_range(0..8)]),
        };
        message.splice(removed, inserted);
    }
    let length = if random.random_ratio(1, 50) { random.random() } else { message.len() as u32 };
    [&[0], &length.to_be_bytes()[..], &message].concat()
}

#[test]
fn no_damaged_request_takes_a_worker_down() -> Result<()> {
    fuzz("worker-0", exercise_worker, 6)
}

#[test]
fn no_damaged_request_takes_a_coordinator_down() -> Result<()> {
    fuzz("coordinator-0", exercise_coordinator, 5)
}

/// `exercise` must make the others send the target at least so many `kinds` of request.
fn fuzz(target: &str, exercise: fn(&Harness, &str, &mut StdRng) -> Result<()>, kinds: usize) -> Result<()> {
    let setting = |name, default| std::env::var(name).map_or(Ok(default), |value| value.parse::<u64>());
    let (seconds, mut random) =
        (setting("BALLPARK_FUZZ_SECONDS", 0)?, StdRng::seed_from_u64(setting("BALLPARK_FUZZ_SEED", 1)?));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let harness = Harness::start("--workers 3 --copies 2 --coordinators 2")?;
    let recorded = Arc::default();
    let (node, relay) = {
        let _inside = runtime.enter();
        intercept(&harness, target, Arc::clone(&recorded))?
    };
    exercise(&harness, &relay, &mut random)?;
    let recorded: Vec<_> = std::mem::take(&mut *recorded.lock()).into_iter().collect();
    println!("recorded {:?}", recorded.iter().map(|(method, all)| (method, all.len())).collect::<Vec<_>>());
    ensure!(recorded.len() >= kinds, "too few kinds of request were seen");

    // A request that makes the node take all the memory there is should end it, and not the machine.
    let pid = harness.cluster.node(target)?.pid;
    ensure!(
        Command::new("prlimit")
            .args([format!("--pid={pid}"), format!("--data={}", 8u64 << 30)])
            .status()?
            .success()
    );

    let (start, mut sent, mut panics) = (Instant::now(), 0, 0);
    while sent < 3000 || start.elapsed().as_secs() < seconds {
        let (method, requests) = recorded.choose(&mut random).context("nothing recorded")?;
        let (head, frame) = requests.choose(&mut random).context("nothing recorded")?;
        let request = damaged(frame, &mut random);
        let exchange = async {
            let reply = send(&node, head.clone(), request.into()).await?;
            Ok::<_, BoxError>(to_bytes(Body::new(reply.into_body()), usize::MAX).await?)
        };
        match runtime.block_on(async { tokio::time::timeout(Duration::from_millis(50), exchange).await }) {
            Ok(Ok(reply)) => panics += u64::from(reply.windows(8).take(200).any(|text| text == b"panicked")),
            Ok(Err(error)) => ensure!(
                is_up(&runtime, &node, head),
                "request {sent}, a {method}: {error}\n{}",
                log(&harness, target)?
            ),
            Err(_still_working) => {}
        }
        sent += 1;
    }
    println!("sent {sent} damaged requests; {panics} were answered by a contained panic");
    ensure!(is_up(&runtime, &node, &recorded[0].1[0].0), "the node is gone\n{}", log(&harness, target)?);
    Ok(())
}

fn is_up(runtime: &tokio::runtime::Runtime, node: &Channel, head: &Parts) -> bool {
    let empty = async {
        tokio::time::timeout(Duration::from_secs(30), send(node, head.clone(), Body::empty())).await
    };
    runtime.block_on(empty).is_ok_and(|reply| reply.is_ok())
}

fn log(harness: &Harness, node: &str) -> Result<String> {
    let log = fs::read_to_string(harness.cluster.dir().join(format!("logs/{node}.log")))?;
    let lines: Vec<&str> = log.lines().collect();
    Ok(lines[lines.len().saturating_sub(40)..].join("\n"))
}
