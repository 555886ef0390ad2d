//! Measures the transport between real processes: what a request costs, and how soon each fault is
//! noticed. `journal/transport.md` holds the results.
//!
//!     cargo run --release --example trial [WORKERS]

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ballpark_error::Result;
use ballpark_transport::{Credentials, Lease, Peers, Request, Router};
use bytes::Bytes;
use futures::future::try_join_all;
use nix::sys::signal::{Signal, kill};
use nix::time::{ClockId, clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About the size of a query's task. The reply is the worker's process id and some bytes.
#[derive(Serialize, Deserialize)]
struct Echo {
    request: Bytes,
    reply_bytes: usize,
}

impl Request for Echo {
    const METHOD: &'static str = "echo";
    type Reply = (u32, Bytes);
}

/// Works until its lease ends.
#[derive(Serialize, Deserialize)]
struct Spin;

impl Request for Spin {
    const METHOD: &'static str = "spin";
    type Reply = ();
}

/// When the last `Spin` stopped, by the machine's clock.
#[derive(Serialize, Deserialize)]
struct Stopped;

impl Request for Stopped {
    const METHOD: &'static str = "stopped";
    type Reply = Duration;
}

fn clock(id: ClockId) -> Duration {
    clock_gettime(id).expect("a clock").into()
}

fn now() -> Duration {
    clock(ClockId::CLOCK_MONOTONIC)
}

async fn serve(credentials: &Credentials) -> Result<()> {
    static STOPPED: AtomicU64 = AtomicU64::new(0);
    let echo = async |echo: Echo| Ok((std::process::id(), vec![7; echo.reply_bytes].into()));
    let spin = async |Spin, lease: Lease| {
        let work = tokio::task::spawn_blocking(move || {
            while lease.check().is_ok() {}
            STOPPED.store(now().as_micros() as u64, Relaxed);
        });
        work.await.map_err(ballpark_error::Error::bug)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    println!("{}", listener.local_addr()?);
    Router::new()
        .call(echo)
        .task(move |task, _| echo(task))
        .task(spin)
        .call(async |Stopped| Ok(Duration::from_micros(STOPPED.load(Relaxed))))
        .serve(listener, credentials, std::future::pending())
        .await
}

struct Node {
    process: Child,
    address: String,
}

impl Node {
    fn start(arguments: &[&str]) -> Result<Self> {
        let mut process =
            Command::new(std::env::current_exe()?).args(arguments).stdout(Stdio::piped()).spawn()?;
        let address =
            BufReader::new(process.stdout.take().expect("piped")).lines().next().expect("a line")?;
        Ok(Self { process, address })
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.process.id() as i32)
    }

    fn signal(&self, signal: Signal) {
        kill(self.pid(), signal).expect("a live process");
    }

    fn cpu(&self) -> Duration {
        clock(clock_getcpuclockid(self.pid()).expect("a live process"))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

/// Asks all of `workers` at once, `rounds` times, and checks that each answered for itself.
async fn cost(peers: &Peers, workers: &[Node], task: bool, reply_bytes: usize, rounds: u32) -> Result<()> {
    let echo = &Echo { request: vec![7; 2000].into(), reply_bytes };
    let ask = async |worker: &Node| {
        let address = &worker.address;
        let (pid, _) = if task { peers.run(address, echo).await? } else { peers.call(address, echo).await? };
        assert_eq!(pid, worker.process.id(), "a request stays with the worker that it was sent to");
        Result::<()>::Ok(())
    };
    let cpu = || (clock(ClockId::CLOCK_PROCESS_CPUTIME_ID), workers.iter().map(Node::cpu).sum::<Duration>());
    let (before, mut times) = (cpu(), Vec::new());
    for _ in 0..rounds {
        let start = Instant::now();
        try_join_all(workers.iter().map(ask)).await?;
        times.push(start.elapsed());
    }
    let (after, requests) = (cpu(), rounds * workers.len() as u32);
    times.sort();
    println!(
        "{} x {:4}, {reply_bytes:9} B reply: CPU each {:9.2?} asking + {:9.2?} answering; median round {:.2?}",
        if task { "task" } else { "call" },
        workers.len(),
        (after.0 - before.0) / requests,
        (after.1 - before.1) / requests,
        times[times.len() / 2],
    );
    Ok(())
}

async fn time_until(condition: impl Fn() -> bool) -> Duration {
    let start = Instant::now();
    while !condition() {
        sleep(Duration::from_millis(1)).await;
    }
    start.elapsed()
}

async fn faults(peers: &Peers, worker: &Node, dir: &str) -> Result<()> {
    let address = &worker.address;
    let settle = || sleep(Duration::from_millis(1530));
    let stopped_since =
        async |since| Result::<_>::Ok(peers.call(address, &Stopped).await?.saturating_sub(since));

    timeout(Duration::from_secs(3), peers.run(address, &Spin)).await.expect_err("a renewed task runs on");
    let cancelled = now();
    settle().await;
    println!("cancel: work stopped after {:.1?}", stopped_since(cancelled).await?);

    let asker = Node::start(&["asker", dir, address])?;
    settle().await;
    asker.signal(Signal::SIGSTOP);
    let paused = now();
    sleep(Duration::from_secs(3)).await;
    println!("paused asker: work stopped after {:.1?}", stopped_since(paused).await?);

    for (fault, signal) in [("paused", Signal::SIGSTOP), ("killed", Signal::SIGKILL)] {
        let (failed, (struck, silent)) = tokio::join!(
            async { (peers.run(address, &Spin).await.expect_err("a fault fails the task"), now()) },
            async {
                settle().await;
                worker.signal(signal);
                (now(), time_until(|| peers.is_silent(address)).await)
            },
        );
        let (error, failed) = (failed.0, failed.1.saturating_sub(struck));
        println!("{fault} worker: silent after {silent:.1?}, task failed after {failed:.1?} ({error})");
        if signal == Signal::SIGSTOP {
            sleep(Duration::from_secs(5)).await;
            worker.signal(Signal::SIGCONT);
            println!("resumed worker: noticed after {:.1?}", time_until(|| !peers.is_silent(address)).await);
        }
    }
    Ok(())
}

async fn trial(dir: &Path, workers: usize) -> Result<()> {
    let peers = Peers::new(&Credentials::generate(dir)?);
    let dir = dir.to_str().expect("a plain path");
    let workers = (0..workers).map(|_| Node::start(&["worker", dir])).collect::<Result<Vec<_>>>()?;
    print!("connecting, ");
    cost(&peers, &workers, false, 100, 1).await?;
    for (reply_bytes, rounds) in [(100, 2000), (100_000, 1000), (2_000_000, 100), (200_000_000, 3)] {
        for task in [false, true] {
            cost(&peers, &workers[..1], task, reply_bytes, rounds).await?;
        }
    }
    for task in [false, true, false, true] {
        cost(&peers, &workers, task, 10_000, 20).await?;
    }
    sleep(Duration::from_secs(1)).await;
    let before = peers.traffic();
    sleep(Duration::from_secs(5)).await;
    println!("idle for 5 s: {} bytes sent", peers.traffic().sent - before.sent);
    let status = std::fs::read_to_string(format!("/proc/{}/status", workers[workers.len() - 1].pid()))?;
    println!(
        "idle worker's own memory: {}",
        status.lines().find(|l| l.starts_with("RssAnon")).unwrap_or("?")
    );
    faults(&peers, &workers[0], dir).await
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["worker", dir] => serve(&Credentials::load(dir)?).await,
        ["asker", dir, address] => {
            println!("no address");
            Peers::new(&Credentials::load(dir)?).run(address, &Spin).await
        }
        [workers] => trial(tempfile::tempdir()?.path(), workers.parse().expect("a number of workers")).await,
        _ => trial(tempfile::tempdir()?.path(), 6).await,
    }
}
