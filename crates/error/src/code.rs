//! What went wrong, in a word that programs can rely on.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, IntoStaticStr};

/// Clients and other nodes get the name in snake case, such as `unknown_column`, so a variant is never renamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumString, IntoStaticStr, Serialize, Deserialize)]
#[strum(serialize_all = "snake_case")]
#[serde(from = "String", into = "&'static str")]
pub enum Code {
    Abandoned,
    ActiveTransaction,
    BadAddress,
    BadBackup,
    BadCertificate,
    BadCopy,
    BadCredentials,
    BadEncoding,
    BadFile,
    BadMethod,
    BadRequest,
    BadResume,
    BadSchema,
    BadSettings,
    BadSql,
    BadStore,
    BadValue,
    Behind,
    /// An attempt has given up waiting for its turn.
    Busy,
    Cancelled,
    CannotUndo,
    /// The log and a mirror of it disagree.
    CatalogForked,
    CatalogFull,
    CatalogRolledBack,
    CatalogUnavailable,
    Committed,
    Committing,
    /// Another change came first, so this one must be prepared again.
    Conflict,
    /// Another coordinator has taken over the catalog.
    CoordinatorReplaced,
    CopiedCluster,
    CopyFailed,
    /// A segment's file is damaged.
    Corrupt,
    CorruptCatalog,
    /// An attempt made way for others that need the memory.
    CrowdedOut,
    CutOff,
    /// A disk did not give a shuffle block back as it was spilled. It is not transient, since whoever has that
    /// block would only supply it again.
    #[strum(serialize = "damaged_parcel")]
    DamagedBlock,
    DamagedSpill,
    /// Two tasks of a query saw the same rows differently. The exact-only path can still answer it.
    Disagreement,
    /// A disk refuses to be written, though it is not full.
    DiskFailed,
    DiskFull,
    /// A disk does not answer.
    DiskStuck,
    /// A disk does not give back what it was given.
    DiskUnreadable,
    DivisionByZero,
    DuplicateCursor,
    DuplicateKey,
    DuplicateStatement,
    /// A query gave up its rounds, because its workers cannot reach one another.
    Estranged,
    FailedTransaction,
    Forbidden,
    ForgedMirror,
    FormatMismatch,
    /// The catalog already belongs to a cluster.
    Founded,
    HoldersMayReturn,
    Internal,
    Io,
    /// Rows have come since a load's keys were compared with the table's.
    KeysUnchecked,
    LeaseLapsed,
    /// An attempt made way for others, and was most likely the cause of the shortage.
    LikelyGreedy,
    LoadIdReused,
    LoadUndone,
    LostDeletions,
    Malformed,
    MatchedTwice,
    Missing,
    NoCluster,
    /// No holder of a file could give it.
    NoCopy,
    NoEtcd,
    NoPorts,
    /// Work that can wait would take from a disk's reserve.
    NoRoom,
    /// A worker cannot hold a partner's columns. The query is then planned with its joins as steps.
    NoRoomForAPartner,
    /// A file has no rows to tell its columns by.
    NoRows,
    NoTransaction,
    /// An attempt was ended for a shortage of memory whose cause is not yet known.
    NoVerdictYet,
    NoWorkers,
    NodeFailed,
    /// An attempt lacks memory that is held by work that need never end.
    NodeIsFull,
    NodeRunning,
    NodeStuck,
    NodesStopped,
    NotFound,
    NotReady,
    NotRolledBack,
    NullKey,
    OtherCluster,
    OtherSource,
    /// A query needs more memory than it may have.
    OutOfMemory,
    /// A change may or may not have been made.
    OutcomeUnknown,
    /// A replacement's rows do not all meet its condition.
    OutsideRange,
    OverQuota,
    Overflow,
    Overloaded,
    /// Other changes have made a transaction or a correction out of date, so it must be run again.
    Overtaken,
    ProtocolMismatch,
    ReadOnly,
    ReadersLost,
    RepeatedFile,
    /// A join's key was taken to be unique, and is not.
    RepeatedKey,
    RepeatedLoad,
    /// The node has left its cluster, and must not be started again.
    Retired,
    RowsNotLost,
    /// A survey of some of a file's rows could not settle how to read it.
    SampleInDoubt,
    SchemaExists,
    SchemaMismatch,
    SnapshotGone,
    SourceChanged,
    SourceDeleted,
    /// A worker no longer has the rows that a load had sent it.
    SpoolLost,
    /// A prepared statement's columns are no longer those that its client was told of.
    StaleStatement,
    Stopping,
    StoreUnreachable,
    /// A change began so long ago that its files may have been removed.
    Swept,
    TableChanged,
    TableExists,
    Timeout,
    TooFewCopies,
    TooFewHosts,
    TooLarge,
    /// An attempt has used up its share of a disk.
    TooLargeToSpill,
    /// A join of the exact-only path would compare too many pairs of rows.
    TooManyPairs,
    TooManyQueries,
    Truncated,
    Unauthenticated,
    Unavailable,
    /// A file has a value that a survey of every row might have provided for.
    UnforeseenValue,
    UnknownColumn,
    UnknownConnection,
    UnknownNode,
    UnknownQuery,
    UnknownSavepoint,
    UnknownSchema,
    UnknownStatement,
    UnknownTable,
    UnknownWorker,
    Unreachable,
    Unsupported,
    /// A join in rounds throws away nearly all the pairs that it makes. The exact-only path can still answer it.
    WastedPairs,
    ZeroByte,
    /// A word of another release.
    Other,
}

impl Code {
    pub fn as_str(self) -> &'static str {
        self.into()
    }

    /// Whether the catalog as a whole is in trouble.
    pub fn is_of_the_catalog(self) -> bool {
        matches!(
            self,
            Self::CatalogForked | Self::CatalogFull | Self::CatalogRolledBack | Self::CatalogUnavailable
        )
    }
}

impl From<String> for Code {
    fn from(word: String) -> Self {
        word.parse().unwrap_or(Self::Other)
    }
}
