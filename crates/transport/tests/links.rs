//! The transport's promises, over real sockets. A relay between the two ends stands for the network, and
//! can hold up either direction. Nothing is timed: a promise that is broken hangs until `eventually` gives up.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use ballpark_error::{Code, Error, Kind, Result};
use ballpark_transport::{Credentials, Extra, Lease, Peers, Request, Router};
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

#[derive(Serialize, Deserialize)]
enum Do {
    Echo(Bytes),
    Fail(Error),
    Panic,
    Sleep(Duration),
    /// Keeps the node's network thread from all else.
    Hog(Duration),
    /// Works on another thread until the lease ends.
    Work,
}

impl Request for Do {
    const METHOD: &'static str = "do";
    type Reply = Bytes;
}

async fn handle(request: Do, lease: Option<Lease>, working: Arc<AtomicUsize>) -> Result<Bytes> {
    match request {
        Do::Echo(bytes) => return Ok(bytes),
        Do::Fail(error) => return Err(error),
        Do::Panic => panic!("on purpose"),
        Do::Sleep(time) => sleep(time).await,
        Do::Hog(time) => std::thread::sleep(time),
        Do::Work => {
            let work = tokio::task::spawn_blocking(move || {
                working.fetch_add(1, SeqCst);
                while lease.as_ref().is_some_and(|lease| lease.check().is_ok()) {
                    std::thread::sleep(Duration::from_millis(5));
                }
                working.fetch_sub(1, SeqCst);
            });
            work.await.unwrap();
            return Err(Error::transient(Code::LeaseLapsed, "stopped"));
        }
    }
    Ok(Bytes::new())
}

const TO_NODE: usize = 0;
const FROM_NODE: usize = 1;

struct Setup {
    peers: Peers,
    address: String,
    working: Arc<AtomicUsize>,
    flows: [watch::Sender<bool>; 2],
    running: JoinSet<()>,
}

fn credentials() -> Credentials {
    Credentials::generate(tempfile::tempdir().unwrap().path()).unwrap()
}

impl Setup {
    async fn new() -> Self {
        Self::with(&credentials()).await
    }

    async fn with(credentials: &Credentials) -> Self {
        let working = Arc::new(AtomicUsize::new(0));
        let (calls, tasks) = (working.clone(), working.clone());
        let router = Router::new()
            .call(move |request| handle(request, None, calls.clone()))
            .task(move |task, lease| handle(task, Some(lease), tasks.clone()));
        let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (target, address) = (node.local_addr().unwrap(), relay.local_addr().unwrap().to_string());
        let flows = [watch::Sender::new(true), watch::Sender::new(true)];

        let mut running = JoinSet::new();
        let serving = router.serve(node, credentials, std::future::pending());
        running.spawn(async { serving.await.unwrap() });
        let gates = flows.clone();
        running.spawn(async move {
            let mut copies = JoinSet::new();
            while let Ok((asker, _)) = relay.accept().await {
                let (asker, node) =
                    (asker.into_split(), TcpStream::connect(target).await.unwrap().into_split());
                copies.spawn(forward(asker.0, node.1, gates[TO_NODE].subscribe()));
                copies.spawn(forward(node.0, asker.1, gates[FROM_NODE].subscribe()));
            }
        });
        Self { peers: Peers::new(credentials), address, working, flows, running }
    }

    async fn both_ways(&self, request: &Do) -> [Result<Bytes>; 2] {
        [self.peers.call(&self.address, request).await, self.peers.run(&self.address, request).await]
    }

    async fn until_working(&self, tasks: usize) {
        eventually(|| self.working.load(SeqCst) == tasks).await;
    }
}

async fn forward(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut flows: watch::Receiver<bool>,
) -> Option<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let read = from.read(&mut buffer).await.unwrap_or(0);
        flows.wait_for(|flows| *flows).await.ok()?;
        to.write_all(buffer.get(..read).filter(|bytes| !bytes.is_empty())?).await.ok()?;
    }
}

async fn eventually(condition: impl Fn() -> bool) {
    let waiting = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(30), waiting).await.expect("it never happened");
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_and_large_messages_arrive_whole() {
    let setup = Setup::new().await;
    for size in [0, 50_000_001] {
        let bytes: Bytes = (0..size).map(|i| (i % 251) as u8).collect();
        for reply in setup.both_ways(&Do::Echo(bytes.clone())).await {
            assert!(reply.unwrap() == bytes);
        }
    }
    let traffic = setup.peers.traffic();
    assert!(traffic.sent > 100_000_000 && traffic.received > 100_000_000);
}

#[tokio::test]
async fn errors_cross_unchanged_and_say_nothing_of_the_link() {
    let setup = Setup::new().await;
    let error = Error::transient(Code::Corrupt, "page 7");
    assert_eq!(setup.both_ways(&Do::Fail(error.clone())).await, [Err(error.clone()), Err(error)]);
    assert!(!setup.peers.is_silent(&setup.address));
}

#[tokio::test]
async fn a_panic_fails_only_its_own_request() {
    let setup = Setup::new().await;
    for reply in setup.both_ways(&Do::Panic).await {
        let error = reply.unwrap_err();
        assert!(error.kind == Kind::Bug && error.message.contains("on purpose"), "{error}");
    }
    assert!(setup.both_ways(&Do::Echo(Bytes::new())).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn another_clusters_node_is_refused() {
    let setup = Setup::new().await;
    let error = Peers::new(&credentials()).call(&setup.address, &Do::Panic).await.unwrap_err();
    assert!(error.code.as_str() == "unreachable" && error.message.contains("certificate"), "{error}");
}

#[tokio::test]
async fn trusting_the_node_is_not_enough_to_be_trusted() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let setup = Setup::with(&Credentials::generate(&ours).unwrap()).await;
    Credentials::generate(&theirs).unwrap();
    let authority = Credentials::AUTHORITY_FILE;
    std::fs::copy(ours.path().join(authority), theirs.path().join(authority)).unwrap();
    let stranger = Peers::new(&Credentials::load(&theirs).unwrap());
    assert_eq!(
        stranger.call(&setup.address, &Do::Echo(Bytes::new())).await.unwrap_err().code.as_str(),
        "unreachable"
    );
}

#[tokio::test]
async fn slow_requests_outlive_a_lease_term_and_then_the_link_goes_quiet() {
    let setup = Setup::new().await;
    let slow = Do::Sleep(Duration::from_secs(4));
    let (peers, address) = (&setup.peers, &setup.address);
    tokio::try_join!(peers.call(address, &slow), peers.run(address, &slow)).unwrap();
    sleep(Duration::from_secs(1)).await;
    let traffic = peers.traffic();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(peers.traffic(), traffic);
}

#[tokio::test]
async fn dropping_tasks_stops_them_and_spares_the_rest() {
    let setup = Setup::new().await;
    let work = || setup.peers.run(&setup.address, &Do::Work);
    let cancel_many = async {
        tokio::select! {
            _ = join_all((0..200).map(|_| work())) => panic!("tasks ended by themselves"),
            () = setup.until_working(201) => setup.until_working(1).await,
        }
    };
    tokio::select! {
        ended = work() => panic!("the task that was kept ended: {ended:?}"),
        () = cancel_many => {}
    }
}

#[tokio::test]
async fn a_cut_in_either_direction_stops_the_work_and_is_noticed_and_so_is_its_end() {
    for direction in [TO_NODE, FROM_NODE] {
        let setup = Setup::new().await;
        let (peers, address) = (&setup.peers, &setup.address);
        let (task, call, ()) = tokio::join!(
            peers.run(address, &Do::Work),
            peers.call(address, &Do::Sleep(Duration::MAX)),
            async {
                setup.until_working(1).await;
                setup.flows[direction].send_replace(false);
                setup.until_working(0).await;
            }
        );
        assert!(task.unwrap_err().is_transient() && call.unwrap_err().is_transient());
        assert!(peers.is_silent(address));

        setup.flows[direction].send_replace(true);
        eventually(|| !peers.is_silent(address)).await;
        assert!(setup.both_ways(&Do::Echo(Bytes::new())).await.iter().all(Result::is_ok));
    }
}

#[tokio::test]
async fn a_node_whose_tasks_are_all_given_up_early_is_still_found_out() {
    let setup = Setup::new().await;
    setup.flows[TO_NODE].send_replace(false);
    timeout(Duration::from_millis(10), setup.peers.run(&setup.address, &Do::Work)).await.unwrap_err();
    eventually(|| setup.peers.is_silent(&setup.address)).await;
}

#[tokio::test]
async fn a_dead_node_fails_its_requests() {
    let mut setup = Setup::new().await;
    assert!(setup.both_ways(&Do::Echo(Bytes::new())).await.iter().all(Result::is_ok));
    setup.running.shutdown().await;
    for reply in setup.both_ways(&Do::Echo(Bytes::new())).await {
        assert_eq!(reply.unwrap_err().code.as_str(), "unreachable");
    }
    assert!(setup.peers.is_silent(&setup.address));
}

#[derive(Serialize, Deserialize)]
struct Confide;

impl Request for Confide {
    const METHOD: &'static str = "confide";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

#[tokio::test]
async fn a_workers_key_does_not_answer_for_a_coordinator() {
    let folder = tempfile::tempdir().unwrap();
    let (nodes, own) = (folder.path(), &folder.path().join("own"));
    for dir in [nodes, own] {
        Credentials::generate(dir).unwrap();
    }
    let coordinator = Credentials::of_coordinator(nodes, own).unwrap();
    for (credentials, is_asked) in
        [(&coordinator, true), (&Credentials::of_worker(nodes, own).unwrap(), false)]
    {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let router = Router::new().call(|Confide| async { Ok(()) });
        tokio::spawn(router.serve(listener, credentials, std::future::pending()));
        let peers = Peers::new(&coordinator);
        peers.ping(&address).await.unwrap();
        assert_eq!(peers.call(&address, &Confide).await.is_ok(), is_asked);
    }
}

/// So many nodes, and one that asks them all.
async fn many(count: usize) -> (Peers, Vec<Setup>) {
    let credentials = credentials();
    let nodes = join_all((0..count).map(|_| Setup::with(&credentials))).await;
    (Peers::new(&credentials), nodes)
}

fn set_flows(nodes: &[Setup], flows: bool) {
    nodes.iter().for_each(|node| _ = node.flows[FROM_NODE].send_replace(flows));
}

#[tokio::test]
async fn many_nodes_that_answer_late_are_an_overload_and_many_that_are_cut_off_are_none() {
    let (peers, nodes) = many(12).await;
    let are_silent = |is_so| nodes.iter().all(|node| peers.is_silent(&node.address) == is_so);
    let ask_all = || join_all(nodes.iter().map(|node| peers.call(&node.address, &Do::Sleep(Duration::MAX))));

    set_flows(&nodes, false);
    assert!(ask_all().await.iter().all(Result::is_err) && are_silent(true) && !peers.is_overloaded());
    set_flows(&nodes, true);
    eventually(|| are_silent(false)).await;
    assert!(!peers.is_overloaded(), "nor is the end of a cut");

    let stutter = async {
        while !peers.is_overloaded() {
            set_flows(&nodes, false);
            eventually(|| are_silent(true) || peers.is_overloaded()).await;
            set_flows(&nodes, true);
            eventually(|| are_silent(false)).await;
        }
    };
    let keep_asking = async {
        loop {
            ask_all().await;
        }
    };
    tokio::select! {
        _ = keep_asking => {}
        late = timeout(Duration::from_secs(60), stutter) => late.expect("it was never taken for an overload"),
    }
    eventually(|| !peers.is_overloaded()).await;
}

#[tokio::test]
async fn with_no_budget_left_only_a_silent_node_is_hedged() {
    let setup = Setup::new().await;
    let (peers, address) = (&setup.peers, &setup.address);
    peers.until_hedge(address, Duration::ZERO).await;
    // It is spent as of a time to come, so that none is earned back meanwhile.
    let later = std::time::Instant::now() + Duration::from_secs(3600);
    while peers.budget().allows(Extra::Hedge, later) {}
    timeout(Duration::from_millis(500), peers.until_hedge(address, Duration::ZERO)).await.unwrap_err();
    setup.flows[TO_NODE].send_replace(false);
    let (task, ()) = tokio::join!(peers.run(address, &Do::Work), peers.until_hedge(address, Duration::MAX));
    assert!(task.is_err());
}

#[tokio::test]
async fn those_who_ask_together_whether_a_node_is_there_share_a_ping() {
    let (setup, lately) = (Setup::new().await, Duration::from_secs(60));
    let ask = |_| setup.peers.is_there(&setup.address, lately);
    assert!(!join_all((0..1000).map(ask)).await.contains(&false));
    assert!(setup.peers.traffic().sent < 10_000, "{:?}", setup.peers.traffic());
}

/// The address of a node with one network thread, which is not the test's.
async fn node_apart(credentials: &Credentials) -> String {
    let (credentials, (bound, address)) = (credentials.clone(), tokio::sync::oneshot::channel());
    let serve = async move {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        bound.send(listener.local_addr().unwrap().to_string()).unwrap();
        let router = Router::new().task(|task, lease| handle(task, Some(lease), Arc::default()));
        router.serve(listener, &credentials, std::future::pending()).await
    };
    std::thread::spawn(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(serve)
    });
    address.await.unwrap()
}

#[tokio::test]
async fn a_task_outlives_busy_network_threads_at_either_end() {
    let credentials = credentials();
    let (peers, address, busy) =
        (Peers::new(&credentials), node_apart(&credentials).await, Duration::from_secs(2));
    let (long, hog) = (Do::Sleep(3 * busy), Do::Hog(busy));
    let hogging = async {
        peers.run(&address, &hog).await?;
        std::thread::sleep(busy);
        Ok(())
    };
    tokio::try_join!(peers.run(&address, &long), hogging).unwrap();
}

#[tokio::test]
async fn a_node_whose_network_threads_are_stuck_falls_silent() {
    let credentials = credentials();
    let (peers, address) = (Peers::new(&credentials), node_apart(&credentials).await);
    let error = peers.run(&address, &Do::Hog(Duration::from_secs(60))).await.unwrap_err();
    assert!(error.code == Code::Unreachable && peers.is_silent(&address), "{error}");
}
