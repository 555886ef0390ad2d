//! The command line.

// The future of a coordinator nests more deeply than the compiler expects.
#![recursion_limit = "256"]

use std::io::{IsTerminal, Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::Duration;

use ballpark::client::printable_lines;
use ballpark::local::ClusterCommand;
use ballpark::node::{CoordinatorCommand, CredentialsCommand, MemberCommand, RETIRED_STATUS, WorkerCommand};
use ballpark_error::{Code, Error, Result};
use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: ballpark_memory::Allocator = ballpark_memory::Allocator;

/// Join-and-aggregate SQL over a cluster: estimates with honest bounds, until the exact answer lands.
#[derive(Parser)]
#[command(name = "ballpark", version, args_override_self = true)]
#[expect(clippy::large_enum_variant, reason = "a process has one")]
enum Command {
    #[command(flatten)]
    Client(ballpark::client::Command),
    #[command(flatten)]
    Larkspur(ballpark::larkspur::Command),
    /// Run a whole cluster on this machine
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Make the keys and first tokens of a cluster on several machines
    Credentials(CredentialsCommand),
    /// Run a worker, which keeps segments and reads them
    Worker(WorkerCommand),
    /// Run a coordinator, which takes queries and loads
    Coordinator(Box<CoordinatorCommand>),
    /// Run one member of an etcd catalog
    Catalog(MemberCommand),
}

fn main() -> ExitCode {
    allow_many_files();
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        // As for any program that Ctrl-C ends. The table has said so already.
        Err(error)
            if error.downcast_ref::<Error>().is_some_and(|error| error.code == Code::Cancelled)
                && stdout().is_terminal() =>
        {
            ExitCode::from(130)
        }
        Err(error) => {
            // A node's log may be on the very disk that is full.
            _ = writeln!(stderr(), "error: {}", printable_lines(format_args!("{error:#}")));
            let is_retired = error.downcast_ref::<Error>().is_some_and(|error| error.code == Code::Retired);
            if is_retired { RETIRED_STATUS.into() } else { ExitCode::FAILURE }
        }
    }
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Client(client) => on_threads(2, client.run())?,
        Command::Larkspur(larkspur) => larkspur.run()?,
        Command::Cluster(cluster) => on_threads(1, cluster.run())?,
        Command::Credentials(credentials) => credentials.run()?,
        Command::Worker(worker) => {
            worker.give_way_to_other_nodes();
            on_threads(worker.network_threads(), worker.run())?
        }
        Command::Coordinator(coordinator) => on_threads(coordinator.network_threads(), coordinator.run())?,
        Command::Catalog(member) => on_threads(1, member.run())?,
    }
    Ok(())
}

fn on_threads(threads: usize, command: impl Future<Output = Result<()>>) -> Result<()> {
    // To detach a thread that is just ending can crash glibc, so none ends meanwhile.
    static DETACHING: Mutex<()> = Mutex::new(());
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.on_thread_stop(|| drop(DETACHING.lock()));
    runtime.thread_stack_size(ballpark_sql::STACK_BYTES);
    // Threads that block take jobs in turn, so a few jobs a second would keep dozens alive, each with its memory.
    let runtime =
        runtime.worker_threads(threads).thread_keep_alive(Duration::from_millis(200)).enable_all().build()?;
    let outcome = runtime.block_on(command);
    // Whatever still blocks a thread has nobody left to report to.
    let _detaching = DETACHING.lock();
    runtime.shutdown_background();
    outcome
}

/// The usual soft limit, 1,024, is less than a large cluster's connections. Where it cannot be raised, it
/// still serves a small one.
fn allow_many_files() {
    if let Ok((_, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, hard, hard);
    }
}
