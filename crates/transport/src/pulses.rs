//! The thread that sends and answers pulses, and does nothing else.
//!
//! The network's threads encrypt rows, decode tasks and shake hands, and may have seconds of that queued on a starved
//! machine. This one is nearly always asleep, so the kernel runs it soon whenever it wakes. It also accepts connections,
//! in order to keep the *lines*, which carry only pulses.
//!
//! A starved node sends the most pulses, so a line speaks no gRPC, which costs several times as much. It has one frame
//! each way for a pulse: its length and the pulse, and then whether the node is late and the same of the reply.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::link::SILENT_AFTER;

/// A line begins with this byte, which no record of TLS does.
pub(crate) const MARK: u8 = b'P';
/// A node whose network threads do nothing for so long is not busy, but stuck.
const STUCK_AFTER: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// Askers close a line much sooner, unless they have vanished.
const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(120);
/// Enough for the leases of all the tasks that a connection can carry.
const MOST_BYTES: u32 = 1 << 20;

/// What a connection carries.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lane {
    Requests,
    Pulses,
}

pub(crate) fn thread() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let built = Builder::new_multi_thread().worker_threads(1).thread_name("pulses").enable_all().build();
        built.expect("a process that has just started can have a thread")
    });
    RUNTIME.handle()
}

/// It starts by itself when it is needed. A process that lowers its own priority starts it before.
pub fn start_pulse_thread() {
    thread();
}

/// Waits for a connection's first byte, and takes that if it is the mark.
pub(crate) async fn take_mark(socket: &mut TcpStream) -> io::Result<bool> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [MARK] { socket.read_u8().await.map(|_| true) } else { Ok(false) }
}

/// The asking end of a line. It is closed when its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Line {
    pulses: mpsc::Sender<(Bytes, oneshot::Sender<Answer>)>,
    _driver: Arc<AbortOnDropHandle<io::Result<()>>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Answer {
    /// The node's network threads are so far behind that they could not have answered in time.
    pub is_late: bool,
}

impl Line {
    pub fn open<S>(connecting: impl Future<Output = io::Result<S>> + Send + 'static) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + Unpin,
    {
        let (pulses, mut queued) = mpsc::channel::<(Bytes, oneshot::Sender<Answer>)>(1);
        let drive = async move {
            let mut stream = connecting.await?;
            while let Some((pulse, asker)) = queued.recv().await {
                // One that was answered otherwise would renew leases that may since have been given up.
                if !asker.is_closed() {
                    write_frame(&mut stream, &[], &pulse).await?;
                    let is_late = stream.read_u8().await? != 0;
                    read_frame(&mut stream).await?;
                    _ = asker.send(Answer { is_late });
                }
            }
            Ok(())
        };
        Self { pulses, _driver: AbortOnDropHandle::new(thread().spawn(drive)).into() }
    }

    /// `None` if the line is broken, which it then stays.
    pub async fn send(&self, pulse: Bytes) -> Option<Answer> {
        let (asker, answer) = oneshot::channel();
        self.pulses.send((pulse, asker)).await.ok()?;
        answer.await.ok()
    }
}

/// The answering end.
pub(crate) async fn answer_line<F: Future<Output = Bytes>>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    watchdog: &Watchdog,
    reply_to: impl Fn(Bytes) -> F,
) -> io::Result<()> {
    loop {
        let pulse = timeout(CLOSE_IDLE_AFTER, read_frame(&mut stream)).await??;
        let is_late = watchdog.lag().await >= SILENT_AFTER;
        write_frame(&mut stream, &[is_late.into()], &reply_to(pulse).await).await?;
    }
}

async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), head: &[u8], body: &[u8]) -> io::Result<()> {
    stream.write_all(&[head, &(body.len() as u32).to_be_bytes(), body].concat()).await?;
    stream.flush().await
}

async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let length = Some(stream.read_u32().await?).filter(|&it| it <= MOST_BYTES);
    let mut body = vec![0; length.ok_or_else(|| io::Error::other("a pulse is too large"))? as usize];
    stream.read_exact(&mut body).await?;
    Ok(body.into())
}

/// Knows how far behind a node's network threads are, by giving them an empty task now and then.
pub(crate) struct Watchdog {
    network: Handle,
    last: Arc<Mutex<Option<Probe>>>,
}

#[derive(Clone, Copy)]
struct Probe {
    given: Instant,
    run: Option<Instant>,
}

impl Watchdog {
    pub fn of(network: Handle) -> Self {
        Self { network, last: Arc::default() }
    }

    /// It waits while they are stuck. If the node answered pulses then, its askers would wait for ever.
    async fn lag(&self) -> Duration {
        let Probe { given, run } = self.probe();
        let lag = run.unwrap_or_else(Instant::now) - given;
        if run.is_none() && lag > STUCK_AFTER {
            _ = self.network.spawn(async {}).await;
        }
        lag
    }

    fn probe(&self) -> Probe {
        let mut last = self.last.lock();
        last.take_if(|it| it.run.is_some_and(|run| run.elapsed() >= PROBE_EVERY));
        *last.get_or_insert_with(|| {
            let last = self.last.clone();
            self.network
                .spawn(async move { last.lock().iter_mut().for_each(|it| it.run = Some(Instant::now())) });
            Probe { given: Instant::now(), run: None }
        })
    }
}
