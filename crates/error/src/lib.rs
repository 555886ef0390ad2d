//! The one error type. An error is the user's, or worth retrying on another copy, or a bug, and its
//! message says what happened and what to do next. It crosses the network unchanged.

use std::fmt;

use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The code of the error for a node whose disk refuses to be written, though it is not full.
pub const DISK_FAILED: &str = "disk_failed";
/// The same for one whose disk does not answer.
pub const DISK_STUCK: &str = "disk_stuck";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// The request itself is at fault. Asking again gives the same error.
    User,
    /// A machine, a disk or a link is at fault. Another copy, or a later attempt, may succeed.
    Transient,
    /// Ballpark is at fault.
    Bug,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub kind: Kind,
    /// A stable word for programs, such as `unknown_column` or `overflow`.
    pub code: String,
    pub message: String,
}

impl Error {
    pub fn user(code: &str, message: impl fmt::Display) -> Self {
        Self { kind: Kind::User, code: code.into(), message: message.to_string() }
    }

    pub fn transient(code: &str, message: impl fmt::Display) -> Self {
        Self { kind: Kind::Transient, code: code.into(), message: message.to_string() }
    }

    pub fn bug(message: impl fmt::Display) -> Self {
        Self { kind: Kind::Bug, code: "internal".into(), message: message.to_string() }
    }

    /// `panic` is what `catch_unwind` caught.
    pub fn panicked(who: impl fmt::Display, panic: Box<dyn std::any::Any + Send>) -> Self {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Self::bug(format!("{who} panicked: {message}"))
    }

    pub fn overflow(what: impl fmt::Display) -> Self {
        Self::user("overflow", format!("arithmetic overflow: {what}; cast to a wider type or to DOUBLE"))
    }

    pub fn is_transient(&self) -> bool {
        self.kind == Kind::Transient
    }

    /// Says what was being done, in front of the message.
    pub fn during(mut self, what: impl fmt::Display) -> Self {
        self.message = format!("{what}: {}", self.message);
        self
    }

    fn from_arrow(error: &ArrowError) -> Self {
        match error {
            ArrowError::ExternalError(inner) => Self::from_foreign(inner.as_ref()),
            ArrowError::ArithmeticOverflow(what) => Self::overflow(what),
            ArrowError::DivideByZero => Self::user("division_by_zero", "division by zero"),
            ArrowError::CastError(what) | ArrowError::ParseError(what) => Self::user("bad_value", what),
            ArrowError::InvalidArgumentError(what) if what.contains("too large to store") => {
                Self::overflow(what)
            }
            ArrowError::ComputeError(what) | ArrowError::InvalidArgumentError(what) => {
                Self::user("bad_value", what)
            }
            ArrowError::IoError(_, inner) => Self::transient(io_code(inner), error),
            _ => Self::bug(error),
        }
    }

    /// Recovers one of our own errors by its label, after DataFusion carried its text to another node.
    fn from_label(error: &DataFusionError) -> Option<Self> {
        let (context, inner) = match error {
            DataFusionError::Context(context, inner) => (context, inner.as_ref()),
            DataFusionError::Shared(inner) => return Self::from_label(inner),
            _ => return None,
        };
        let DataFusionError::External(text) = inner else { return Self::from_label(inner) };
        [Kind::User, Kind::Transient, Kind::Bug].into_iter().find_map(|kind| {
            let code = context.strip_prefix(&label(kind, ""))?;
            Some(Self { kind, code: code.into(), message: text.to_string() })
        })
    }

    fn from_datafusion(error: &DataFusionError) -> Self {
        if let Some(ours) = Self::from_label(error) {
            return ours;
        }
        match error.find_root() {
            DataFusionError::ArrowError(inner, _) => Self::from_arrow(inner),
            DataFusionError::External(inner) => Self::from_foreign(inner.as_ref()),
            DataFusionError::SQL(inner, _) => Self::user("bad_sql", inner),
            DataFusionError::Plan(what) => Self::user("bad_sql", what),
            DataFusionError::SchemaError(inner, _) => Self::user("bad_sql", inner),
            DataFusionError::NotImplemented(what) => Self::user("unsupported", what),
            DataFusionError::Execution(what) => Self::user("bad_value", what),
            DataFusionError::ResourcesExhausted(what) => Self::user("too_large", what),
            DataFusionError::IoError(inner) => Self::transient(io_code(inner), inner),
            // That is how the operator `~` reports a pattern that does not compile.
            DataFusionError::Internal(what) if what.contains("Regular expression did not compile") => {
                Self::user("bad_value", what)
            }
            other => Self::bug(other),
        }
    }

    /// Recovers one of our own errors from the box that a library carried it in.
    fn from_foreign(error: &(dyn std::error::Error + 'static)) -> Self {
        if let Some(ours) = error.downcast_ref::<Self>() {
            ours.clone()
        } else if let Some(inner) = error.downcast_ref::<DataFusionError>() {
            Self::from_datafusion(inner)
        } else if ["regex parse error", "Compiled regex"].iter().any(|it| error.to_string().starts_with(it)) {
            Self::user("bad_value", error)
        } else {
            Self::bug(error)
        }
    }

    /// Whether an expression failed on some value, and might not on others.
    pub fn is_of_a_value(&self) -> bool {
        matches!(&*self.code, "bad_value" | "overflow" | "division_by_zero")
    }
}

fn io_code(error: &std::io::Error) -> &'static str {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};
    if matches!(error.kind(), StorageFull | QuotaExceeded) { "disk_full" } else { "io" }
}

fn label(kind: Kind, code: &str) -> String {
    format!("{kind:?} error: {code}")
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        Self::from_arrow(&error)
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Self {
        Self::from_datafusion(&error)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::transient(io_code(&error), error)
    }
}

impl From<Error> for DataFusionError {
    fn from(error: Error) -> Self {
        let label = label(error.kind, &error.code);
        Self::External(Box::new(error)).context(label)
    }
}
