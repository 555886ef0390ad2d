//! The log on etcd.
//!
//! ```text
//! ballpark/end                       the last entry's version: every append compares and sets it
//! ballpark/oldest                    the checkpoint's version
//! ballpark/checkpoint                a value
//! ballpark/entry/VERSION             a value
//! ballpark/chunk/KIND/VERSION/ID/N   the pieces of a large record
//! ballpark/chunked/VERSION           where an entry's chunks are, if it has any
//! ```
//!
//! A value is a record, or says where its chunks are. Chunks are written first and mean nothing until
//! one small transaction names them.
//!
//! A writer that loses a race offers the same chunks for the next version. They lie under a *deadline*: the
//! last version for which they may be offered. A checkpoint removes the chunks of the entries that it replaces, and
//! those whose deadline it has reached. No offer of those can succeed, since the log is already that long.
//!
//! etcd keeps what is deleted until it is *compacted*, and by itself it always spares the last hundred writes. On a quiet
//! cluster those include the deletion of the last checkpoint. So it is compacted around each large checkpoint, and holds
//! two only while the later is being written.
//!
//! Every request is safe to repeat, so one that a member is slow to answer is also sent to the next.
//! Reads are linearizable: a member without a quorum gives no answer, never an old one.
//!
//! A member whose files are damaged while it runs goes on answering from them, and may even decide an append
//! otherwise than the rest. So a read counts only once two members have given the same answer.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use ballpark_error::{Code, Error, Result};
use etcd_client::{
    Certificate, Client, CompactionOptions, Compare, CompareOp, ConnectOptions, DeleteOptions, GetOptions,
    Identity, KeyValue, KvClient, MaintenanceClient, TlsOptions, Txn, TxnOp, TxnOpResponse, TxnResponse,
};
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{Log, LogSize, PAGE, PAGE_BYTES, Tail};

const END: &str = "ballpark/end";
const OLDEST: &str = "ballpark/oldest";
const CHECKPOINT: &str = "ballpark/checkpoint";
const ENTRIES: &str = "ballpark/entry";
const CHUNKED: &str = "ballpark/chunked";
const ENTRY_CHUNKS: &str = "ballpark/chunk/entry";
const CHECKPOINT_CHUNKS: &str = "ballpark/chunk/checkpoint";

/// Well under etcd's limit of 1.5 MiB for a request.
const CHUNK_BYTES: usize = 512 << 10;
const CHUNKS_AT_ONCE: usize = 8;
/// An offer goes into Raft's log even if it loses, so it should be small.
const MOST_WHOLE_BYTES: usize = 64 << 10;
/// How many races one set of chunks may lose. A checkpoint has a step for each, and etcd allows it 128.
const MOST_RACES: u64 = 96;
const FIRST_HEDGE: Duration = Duration::from_millis(40);
const LONGEST_HEDGE: Duration = Duration::from_millis(250);
/// When an election is likely to end. A read needs two members, so asking one at a time would then take it three more hedges.
const ELECTION_ENDS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(2);
/// Members' answers also differ when an append falls between them. All are asked again after this, and then ever later.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);
/// After a cut, a connection is stuck until TCP's next retransmission, which may be as far off as the cut was long.
const DIAL_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Long enough for several elections.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// Where the members are, and the PEM texts with which both sides prove who they are.
#[derive(Clone)]
pub struct EtcdAccess {
    /// Each member's `host:port` for clients.
    pub members: Vec<String>,
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl EtcdAccess {
    /// A client of one member. It connects when first used, and again whenever it must.
    pub async fn client(&self, member: &str) -> Result<Client> {
        // The library would take the brackets of an IPv6 address for part of the name in the certificate.
        let host = member.rsplit_once(':').map_or(member, |(host, _)| host).trim_matches(['[', ']']);
        let tls = TlsOptions::new()
            .domain_name(host)
            .ca_certificate(Certificate::from_pem(&self.authority))
            .identity(Identity::from_pem(&self.certificate, &self.key));
        let options = ConnectOptions::new()
            .with_tls(tls)
            .with_connect_timeout(Duration::from_secs(1))
            .with_keep_alive(Duration::from_secs(10), Duration::from_secs(3));
        let client = Client::connect([format!("https://{member}")], Some(options)).await;
        client.map_err(|error| Error::user(Code::BadSettings, format!("catalog member {member}: {error}")))
    }
}

#[derive(Serialize, Deserialize)]
enum Value<'a> {
    Whole(&'a [u8]),
    Chunked { prefix: &'a str, chunks: u64 },
}

/// A record that is ready to be offered.
#[derive(Clone)]
struct Packed {
    record_hash: u128,
    deadline: u64,
    value: Vec<u8>,
    /// The prefix and the number of its chunks, if it has any.
    chunks: Option<(String, u64)>,
}

/// The client of one member.
struct Member(Mutex<Client>);

impl Member {
    fn keys(&self) -> KvClient {
        self.0.lock().kv_client().max_decoding_message_size(2 * PAGE * CHUNK_BYTES)
    }

    fn status(&self) -> MaintenanceClient {
        self.0.lock().maintenance_client()
    }
}

pub struct Etcd {
    access: EtcdAccess,
    members: Vec<Member>,
    /// The order in which members are asked. Those whose answers counted last come first.
    favourites: Mutex<Vec<usize>>,
    /// The last record that was offered. One is enough, since a coordinator's commits take turns.
    offered: Mutex<Option<Packed>>,
}

impl Etcd {
    pub async fn connect(access: &EtcdAccess) -> Result<Self> {
        let mut members = Vec::new();
        for member in &access.members {
            members.push(Member(access.client(member).await?.into()));
        }
        Ok(Self {
            favourites: Mutex::new((0..members.len()).collect()),
            members,
            access: access.clone(),
            offered: Mutex::default(),
        })
    }

    /// Sends the transaction to one member after another, without giving up on any, until one answers.
    async fn send(&self, transaction: Txn) -> Result<TxnResponse> {
        self.ask(FIRST_HEDGE, false, transaction).await
    }

    /// With `needs_two`, it goes on until two members have found the same.
    async fn ask(&self, mut patience: Duration, needs_two: bool, transaction: Txn) -> Result<TxnResponse> {
        let (began, order) = (Instant::now(), self.favourites.lock().clone());
        let needs_two = needs_two && order.len() > 1;
        let (mut next_at, mut at_once) = (began, 1 + usize::from(needs_two));
        let (mut attempts, mut answers) = (FuturesUnordered::new(), Vec::new());
        let mut trouble = "too few members answered".to_string();
        let (mut sent, mut has_dialled) = (0, false);
        while began.elapsed() < GIVE_UP_AFTER {
            if began.elapsed() > DIAL_AGAIN_AFTER && !std::mem::replace(&mut has_dialled, true) {
                for at in order.iter().copied().filter(|at| answers.iter().all(|(member, _)| member != at)) {
                    let client = self.access.client(&self.access.members[at]).await?;
                    *self.members[at].0.lock() = client;
                }
            }
            if Instant::now() >= next_at {
                if needs_two && ELECTION_ENDS.contains(&began.elapsed()) {
                    at_once = order.len();
                }
                for &member in order.iter().cycle().skip(sent).take(at_once) {
                    let (mut client, transaction) = (self.members[member].keys(), transaction.clone());
                    attempts.push(async move { (member, client.txn(transaction).await) });
                }
                (next_at, patience) = (Instant::now() + patience, LONGEST_HEDGE.min(patience * 2));
                (sent, at_once) = (sent + at_once, 1);
            }
            tokio::select! {
                Some((member, reply)) = attempts.next() => match reply {
                    Ok(reply) => {
                        let digest = needs_two.then(|| digest(&reply));
                        let others = || answers.iter().filter(|(other, _)| *other != member);
                        let seconder = others().find(|(_, its)| *its == digest).map(|(other, _)| *other);
                        if !needs_two || seconder.is_some() {
                            self.favourites.lock().sort_by_key(|&it| it != member && Some(it) != seconder);
                            return Ok(reply);
                        }
                        if others().next().is_some() {
                            trouble = "its members disagree".into();
                            let again_at = Instant::now() + ASK_AGAIN_AFTER * (answers.len() as u32 - 1);
                            (next_at, at_once) = (next_at.min(again_at), order.len());
                        }
                        answers.push((member, digest));
                    }
                    Err(error) => {
                        trouble = match error {
                            etcd_client::Error::GRpcStatus(status) => status.message().into(),
                            other => other.to_string(),
                        };
                        // That alarm is the whole cluster's, and stays until it is disarmed.
                        if trouble.contains("database space exceeded") {
                            return Err(full());
                        }
                        if sent < self.members.len() {
                            next_at = Instant::now();
                        }
                    }
                },
                () = sleep_until(next_at) => {}
            }
        }
        let message =
            format!("the catalog has no quorum that this coordinator can reach ({trouble}); try again");
        Err(Error::transient(Code::CatalogUnavailable, message))
    }

    /// Runs reads as of one instant, and returns what each found.
    ///
    /// The write in the branch that is never taken makes etcd order the reads in Raft's log. Its shortcut
    /// for reads can be stale, or crash, after a member was paused (etcd's issues 20418 and 14891).
    async fn get<const N: usize>(&self, reads: [TxnOp; N]) -> Result<[Vec<KeyValue>; N]> {
        let transaction = Txn::new().and_then(reads).or_else([TxnOp::delete("ballpark/nothing", None)]);
        let mut replies = self.ask(FIRST_HEDGE, true, transaction).await?.op_responses().into_iter();
        Ok(std::array::from_fn(|_| match replies.next() {
            Some(TxnOpResponse::Get(mut reply)) => reply.take_kvs(),
            _ => Vec::new(),
        }))
    }

    /// Stores the record's chunks, if it needs any.
    async fn pack(&self, folder: &str, deadline: u64, record: &[u8]) -> Result<Packed> {
        let packed = |value: Value, chunks| {
            let value = postcard::to_stdvec(&value).map_err(Error::bug)?;
            Ok(Packed { record_hash: xxh3_128(record), deadline, value, chunks })
        };
        if record.len() <= MOST_WHOLE_BYTES {
            return packed(Value::Whole(record), None);
        }
        let prefix = &format!("{}/{:016x}", key(folder, deadline), rand::random::<u64>());
        for (n, chunk) in (0..).zip(record.chunks(CHUNK_BYTES)) {
            // Otherwise etcd would keep one revision for each member that was asked.
            let is_new = Compare::version(key(prefix, n), CompareOp::Equal, 0);
            // So the last chunk vouches for all, even if the members were rolled back between two.
            let conditions: Vec<_> = [is_new].into_iter().chain(has_chunks(prefix, n)).collect();
            self.send(Txn::new().when(conditions).and_then([TxnOp::put(key(prefix, n), chunk, None)]))
                .await?;
        }
        let chunks = record.len().div_ceil(CHUNK_BYTES) as u64;
        packed(Value::Chunked { prefix, chunks }, Some((prefix.clone(), chunks)))
    }

    /// Removes the chunks of checkpoints before `version` that are later than the one in place. Their writers have died, or
    /// else will find that those are not stored.
    async fn drop_abandoned_checkpoints(&self, version: u64) -> Result<()> {
        let [oldest] = self.get([TxnOp::get(OLDEST, None)]).await?;
        let oldest = version_in(&oldest)?;
        let until = DeleteOptions::new().with_range(key(CHECKPOINT_CHUNKS, version.max(oldest + 1)));
        let abandoned = TxnOp::delete(key(CHECKPOINT_CHUNKS, oldest + 1), Some(until));
        let is_in_place = Compare::value(OLDEST, CompareOp::Equal, digits(oldest));
        self.send_and_compact(Txn::new().when([is_in_place]).and_then([abandoned])).await
    }

    /// Frees the room of all that has been deleted, this transaction's too. A compaction that fails is made up for by the next.
    async fn send_and_compact(&self, transaction: Txn) -> Result<()> {
        let revision = self.send(transaction).await?.header().map_or(0, |header| header.revision());
        let mut member = self.members[self.favourites.lock()[0]].keys();
        _ = timeout(GIVE_UP_AFTER, member.compact(revision, Some(CompactionOptions::new().with_physical())))
            .await;
        Ok(())
    }

    /// Packs an entry, unless that was done for an earlier offer and will still serve.
    async fn pack_once(&self, version: u64, record: &[u8]) -> Result<Packed> {
        let last = self.offered.lock().clone();
        let serves = |last: &Packed| version <= last.deadline && last.record_hash == xxh3_128(record);
        if let Some(last) = last.filter(serves) {
            return Ok(last);
        }
        let packed = self.pack(ENTRY_CHUNKS, version + MOST_RACES, record).await?;
        Ok(self.offered.lock().insert(packed).clone())
    }

    /// The records of these values. `None` if a checkpoint has removed some chunks meanwhile.
    async fn unpack(&self, values: &[KeyValue]) -> Result<Option<Vec<Vec<u8>>>> {
        let (mut records, mut wanted) = (Vec::new(), Vec::new());
        for (at, value) in values.iter().enumerate() {
            records.push(match postcard::from_bytes(value.value()).map_err(|_| damaged())? {
                Value::Whole(record) => record.to_vec(),
                Value::Chunked { prefix, chunks } => {
                    wanted.extend((0..chunks).map(|n| (at, key(prefix, n))));
                    Vec::new()
                }
            });
        }
        let fetches: Vec<_> =
            wanted.iter().map(|(at, key)| self.chunk(key).map_ok(|chunk| (*at, chunk))).collect();
        let mut chunks = stream::iter(fetches).buffered(CHUNKS_AT_ONCE);
        while let Some((at, chunk)) = chunks.try_next().await? {
            let Some(chunk) = chunk else { return Ok(None) };
            records[at].extend_from_slice(chunk.value());
        }
        Ok(Some(records))
    }

    /// A chunk never changes, so members that have it can send it, without Raft's log. Only its absence needs that.
    async fn chunk(&self, key: &str) -> Result<Option<KeyValue>> {
        let local = TxnOp::get(key, Some(GetOptions::new().with_serializable()));
        let reply = self.ask(LONGEST_HEDGE, true, Txn::new().and_then([local])).await?;
        if let Some(TxnOpResponse::Get(mut reply)) = reply.op_responses().pop()
            && let Some(chunk) = reply.take_kvs().pop()
        {
            return Ok(Some(chunk));
        }
        self.get([TxnOp::get(key, None)]).await.map(|[mut found]| found.pop())
    }

    /// `None` if a checkpoint got in the way.
    async fn try_read(&self, after: u64) -> Result<Option<Tail>> {
        let page = GetOptions::new().with_range(key(ENTRIES, u64::MAX)).with_limit(PAGE as i64);
        let entries = TxnOp::get(key(ENTRIES, after + 1), Some(page));
        let [oldest, end, values] =
            self.get([TxnOp::get(OLDEST, None), TxnOp::get(END, None), entries]).await?;
        let mut tail =
            Tail { oldest: version_in(&oldest)?, end: version_in(&end)?, checkpoint: None, entries: vec![] };
        if after < tail.oldest {
            let [oldest, checkpoint] =
                self.get([TxnOp::get(OLDEST, None), TxnOp::get(CHECKPOINT, None)]).await?;
            let records = self.unpack(checkpoint.get(..1).ok_or_else(damaged)?).await?;
            tail.checkpoint = records.and_then(|mut records| records.pop());
            if tail.checkpoint.is_none() || version_in(&oldest)? != tail.oldest {
                return Ok(None);
            }
        }
        // Those that are whole have come already. A chunk is taken to be half full.
        let mut bytes = 0;
        let has_room = |value: &KeyValue| {
            let had_room = bytes < PAGE_BYTES;
            if let Ok(Value::Chunked { chunks, .. }) = postcard::from_bytes(value.value()) {
                bytes = bytes.saturating_add((chunks as usize).saturating_mul(CHUNK_BYTES / 2));
            }
            had_room
        };
        let values = Vec::from_iter(values.into_iter().take_while(has_room));
        let Some(records) = self.unpack(&values).await? else { return Ok(None) };
        for (value, record) in values.iter().zip(records) {
            tail.entries.push((parse(&value.key()[ENTRIES.len() + 1..])?, record));
        }
        Ok(Some(tail))
    }
}

#[async_trait]
impl Log for Etcd {
    async fn read(&self, after: u64) -> Result<Tail> {
        for _ in 0..3 {
            if let Some(tail) = self.try_read(after).await? {
                return Ok(tail);
            }
        }
        Err(damaged())
    }

    async fn append(&self, version: u64, record: &[u8]) -> Result<()> {
        let Packed { value, chunks, .. } = self.pack_once(version, record).await?;
        let mut writes =
            vec![TxnOp::put(key(ENTRIES, version), value, None), TxnOp::put(END, digits(version), None)];
        let ends_before = if version == 1 {
            writes.push(TxnOp::put(OLDEST, digits(0), None));
            Compare::version(END, CompareOp::Equal, 0)
        } else {
            Compare::value(END, CompareOp::Equal, digits(version - 1))
        };
        let Some((prefix, chunks)) = chunks else {
            return self.send(Txn::new().when([ends_before]).and_then(writes)).await.map(drop);
        };
        // Members that were all rolled back may have lost the chunks since. The next offer then stores them again.
        let is_stored = Vec::from_iter(has_chunks(&prefix, chunks));
        writes.push(TxnOp::put(key(CHUNKED, version), prefix, None));
        let offer = TxnOp::txn(Txn::new().when([ends_before]).and_then(writes));
        if !self.send(Txn::new().when(is_stored).and_then([offer])).await?.succeeded() {
            *self.offered.lock() = None;
        }
        Ok(())
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        let remove_before = |folder, version| {
            TxnOp::delete(key(folder, 0), Some(DeleteOptions::new().with_range(key(folder, version))))
        };
        let is_beyond_end = Compare::value(END, CompareOp::Less, digits(version));
        let is_large = record.len() > CHUNK_BYTES;
        if is_large {
            self.drop_abandoned_checkpoints(version).await?;
        }
        let Packed { value, chunks, .. } = self.pack(CHECKPOINT_CHUNKS, version, record).await?;
        // The chunks of earlier entries have reached their deadlines.
        let recent = GetOptions::new().with_range(key(CHUNKED, version + 1));
        let [recent] =
            self.get([TxnOp::get(key(CHUNKED, version.saturating_sub(MOST_RACES)), Some(recent))]).await?;
        let remove_chunks =
            |prefix: &KeyValue| TxnOp::delete(prefix.value(), Some(DeleteOptions::new().with_prefix()));
        let mut writes = vec![
            TxnOp::txn(Txn::new().when([is_beyond_end]).and_then([TxnOp::put(END, digits(version), None)])),
            TxnOp::put(CHECKPOINT, value.clone(), None),
            TxnOp::put(OLDEST, digits(version), None),
            remove_before(ENTRIES, version + 1),
            remove_before(CHUNKED, version + 1),
            remove_before(ENTRY_CHUNKS, version + 1),
            remove_before(CHECKPOINT_CHUNKS, version),
        ];
        writes.extend(recent.iter().map(remove_chunks));
        let is_later = Compare::value(OLDEST, CompareOp::Less, digits(version));
        let is_stored = chunks.as_ref().and_then(|(prefix, chunks)| has_chunks(prefix, *chunks));
        let with_chunks = |condition| Vec::from_iter([condition].into_iter().chain(is_stored.clone()));
        // An empty log, which a mirror is filling, has no keys to compare.
        let begin = Txn::new().when(with_chunks(Compare::version(END, CompareOp::Equal, 0))).and_then([
            TxnOp::put(END, digits(version), None),
            TxnOp::put(CHECKPOINT, value.clone(), None),
            TxnOp::put(OLDEST, digits(version), None),
        ]);
        let replace = Txn::new().when(with_chunks(is_later)).and_then(writes);
        self.send(replace.or_else([TxnOp::txn(begin)])).await?;
        let Some((prefix, _)) = chunks.filter(|_| is_large) else { return Ok(()) };
        // If a rival's is in place, this one never will be.
        let has_lost = [
            Compare::value(OLDEST, CompareOp::Greater, digits(version - 1)),
            Compare::value(CHECKPOINT, CompareOp::NotEqual, value),
        ];
        let own = TxnOp::delete(prefix, Some(DeleteOptions::new().with_prefix()));
        self.send_and_compact(Txn::new().when(has_lost).and_then([own])).await
    }

    async fn size(&self, within: Duration) -> Option<LogSize> {
        let ask = async |mut member: MaintenanceClient| {
            let status = timeout(within, member.status()).await.ok()?.ok()?;
            let quota_bytes = u64::try_from(status.db_size_quota()).ok().filter(|&quota| quota > 0);
            Some(LogSize { bytes: status.raft_used_db_size().unsigned_abs(), quota_bytes })
        };
        let answers: FuturesUnordered<_> = self.members.iter().map(Member::status).map(ask).collect();
        let most = answers.filter_map(std::future::ready).take(self.members.len() / 2 + 1);
        most.collect::<Vec<_>>().await.into_iter().max_by_key(|size| size.bytes)
    }

    async fn is_in_sight(&self, within: Duration) -> bool {
        let answers = self.members.iter().map(async |member| {
            let mut member = member.keys();
            let local = member.get(END, Some(GetOptions::new().with_serializable()));
            matches!(timeout(within, local).await, Ok(Ok(_)))
        });
        2 * join_all(answers).await.into_iter().filter(|&answered| answered).count() > self.members.len()
    }

    async fn has_no_leader(&self, within: Duration) -> bool {
        let has_none = async |mut member: MaintenanceClient| matches!(timeout(within, member.status()).await, Ok(Ok(its)) if its.leader() == 0);
        let answers: FuturesUnordered<_> = self.members.iter().map(Member::status).map(has_none).collect();
        let most = self.members.len() / 2 + 1;
        answers.filter(|&has_none| std::future::ready(has_none)).take(most).count().await == most
    }

    async fn has_a_silent_leader(&self, within: Duration) -> bool {
        let ask = async |mut member: MaintenanceClient| {
            let status = timeout(within, member.status()).await.ok()?.ok()?;
            Some((member, status.header()?.member_id(), status.leader()))
        };
        let (heard, ()) = tokio::join!(
            join_all(self.members.iter().map(Member::status).map(ask)),
            tokio::time::sleep(within)
        );
        let heard = Vec::from_iter(heard.into_iter().flatten());
        if heard.len() == self.members.len() {
            return false;
        }
        // They may have chosen another meanwhile.
        let again =
            join_all(heard.iter().map(|(member, ..)| ask(member.clone()))).await.into_iter().flatten();
        2 * again.filter(|(.., leader)| heard.iter().all(|(_, id, _)| id != leader)).count()
            > self.members.len()
    }
}

/// Of the keys and values that a transaction's reads found.
fn digest(reply: &TxnResponse) -> u128 {
    let mut digest = Xxh3::new();
    for response in reply.op_responses() {
        let TxnOpResponse::Get(response) = response else { continue };
        for part in response.kvs().iter().flat_map(|found| [found.key(), found.value()]) {
            digest.update(&part.len().to_le_bytes());
            digest.update(part);
        }
    }
    digest.digest128()
}

/// That a record's first `count` chunks are stored.
fn has_chunks(prefix: &str, count: u64) -> Option<Compare> {
    count.checked_sub(1).map(|last| Compare::version(key(prefix, last), CompareOp::Greater, 0))
}

fn full() -> Error {
    let message =
        "the catalog is full (etcd: database space exceeded); raise its quota as deploy/README.md says";
    Error::transient(Code::CatalogFull, message)
}

/// Padded, so that etcd's order of bytes is the order of numbers.
fn digits(number: u64) -> String {
    format!("{number:020}")
}

fn key(folder: &str, number: u64) -> String {
    format!("{folder}/{}", digits(number))
}

fn parse(digits: &[u8]) -> Result<u64> {
    str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()).ok_or_else(damaged)
}

fn version_in(found: &[KeyValue]) -> Result<u64> {
    found.first().map_or(Ok(0), |found| parse(found.value()))
}

fn damaged() -> Error {
    Error::transient(Code::CorruptCatalog, "a key of the catalog is missing or damaged")
}
