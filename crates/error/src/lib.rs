//! The one error type. An error is the user's, or worth retrying on another copy, or a bug, and its
//! message says what happened and what to do next. It crosses the network unchanged.

mod code;
mod internals;

use std::fmt;

use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use serde::{Deserialize, Serialize};

pub use self::code::Code;

pub type Result<T, E = Error> = std::result::Result<T, E>;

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
    pub code: Code,
    pub message: String,
}

impl Error {
    pub fn user(code: Code, message: impl fmt::Display) -> Self {
        Self { kind: Kind::User, code, message: message.to_string() }
    }

    pub fn transient(code: Code, message: impl fmt::Display) -> Self {
        Self { kind: Kind::Transient, code, message: message.to_string() }
    }

    pub fn bug(message: impl fmt::Display) -> Self {
        Self { kind: Kind::Bug, code: Code::Internal, message: message.to_string() }
    }

    /// `panic` is what `catch_unwind` caught.
    pub fn panicked(who: impl fmt::Display, panic: Box<dyn std::any::Any + Send>) -> Self {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Self::bug(format!("{who} panicked: {message}"))
    }

    pub fn overflow(what: impl fmt::Display) -> Self {
        Self::user(Code::Overflow, format!("arithmetic overflow: {what}; cast to a wider type or to DOUBLE"))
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
            ArrowError::DivideByZero => Self::user(Code::DivisionByZero, "division by zero"),
            ArrowError::CastError(what) | ArrowError::ParseError(what) => Self::user(Code::BadValue, what),
            ArrowError::InvalidArgumentError(what) if what.contains("too large to store") => {
                Self::overflow(what)
            }
            ArrowError::ComputeError(what) | ArrowError::InvalidArgumentError(what) => {
                Self::user(Code::BadValue, what)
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
            Some(Self { kind, code: code.parse().ok()?, message: text.to_string() })
        })
    }

    fn from_datafusion(error: &DataFusionError) -> Self {
        if let Some(ours) = Self::from_label(error) {
            return ours;
        }
        match error.find_root() {
            DataFusionError::ArrowError(inner, _) => Self::from_arrow(inner),
            DataFusionError::External(inner) => Self::from_foreign(inner.as_ref()),
            DataFusionError::SQL(inner, _) => Self::user(Code::BadSql, inner),
            DataFusionError::Plan(what) => Self::user(Code::BadSql, what),
            DataFusionError::SchemaError(inner, _) => Self::user(Code::BadSql, inner),
            DataFusionError::NotImplemented(what) => {
                Self::user(Code::Unsupported, internals::without_tree(what))
            }
            DataFusionError::Execution(what) => Self::user(Code::BadValue, what),
            DataFusionError::ResourcesExhausted(what) => Self::user(Code::TooLarge, what),
            DataFusionError::IoError(inner) => Self::transient(io_code(inner), inner),
            // That is how the operator `~` reports a pattern that does not compile.
            DataFusionError::Internal(what) if what.contains("Regular expression did not compile") => {
                Self::user(Code::BadValue, what)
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
            Self::user(Code::BadValue, error)
        } else {
            Self::bug(error)
        }
    }

    /// Whether an expression failed on some value, and might not on others.
    pub fn is_of_a_value(&self) -> bool {
        matches!(self.code, Code::BadValue | Code::Overflow | Code::DivisionByZero)
    }
}

fn io_code(error: &std::io::Error) -> Code {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};
    if matches!(error.kind(), StorageFull | QuotaExceeded) { Code::DiskFull } else { Code::Io }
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
        let label = label(error.kind, error.code.as_str());
        Self::External(Box::new(error)).context(label)
    }
}
