//! Debezium's records, as Kafka Connect writes them in JSON, with their schemas or without.
//!
//! Each becomes the object of the row that it describes, with the operation beside its columns. A schema says which numbers
//! are dates, times and decimals, and those are spelled out.

mod placeholders;
mod schema;

use std::collections::HashMap;

use ballpark_error::{Error, Result};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use self::placeholders::{is_unavailable, may_be_unlogged};
pub(crate) use self::schema::DeclaredType;
use self::schema::FieldSchema;
use super::json::{Members, Unescaped};
use crate::{Options, bad_file};

/// The column that has each record's operation.
pub const OPERATION_COLUMN: &str = "__op";
/// The operation of a row that leaves a key which it took in the same transaction. Whichever row had the key before still has it.
pub const PASSES_THROUGH: &str = "passes_through";
/// The operation of a row that changes nothing, and follows a file's records. Its key has been taken in the last transaction,
/// which may go on in another file. So whichever row had the key before may still have it.
pub const MAY_SHARE_KEY: &str = "may_share_key";
/// A column whose name begins so has a field of each record's `source`.
pub const SOURCE_PREFIX: &str = "source.";
/// The connectors, as JSON spells them, of the databases that can defer a constraint to the end of a transaction.
const DEFERRING: [&str; 2] = ["\"postgresql\"", "\"oracle\""];

#[derive(Deserialize)]
struct Record<'a> {
    #[serde(borrow)]
    schema: Option<&'a RawValue>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    op: Option<String>,
    #[serde(borrow)]
    before: Option<Members<'a>>,
    #[serde(borrow)]
    after: Option<Members<'a>>,
    #[serde(borrow)]
    source: Option<Members<'a>>,
}

/// Which values of its old row a deletion has, besides its key and its version. The table's row must have them too.
#[derive(Clone, Copy, PartialEq)]
enum Told {
    Nothing,
    /// Those that cannot be placeholders.
    Logged,
    All,
}

/// A row that has taken a key in the source's current transaction.
struct Taker {
    row: String,
    /// Another row has left the key since.
    has_displaced: bool,
}

pub(crate) struct Debezium {
    options: Options,
    /// The table's primary key, as the records name its columns.
    key: Vec<String>,
    /// The last schema as it was written, since nearly every record repeats it, and its columns.
    schema: (String, HashMap<String, FieldSchema>),
    /// The type that a schema has last declared for each column.
    pub types: HashMap<String, DeclaredType>,
    /// The id of the source's last transaction, and the row that it has given each key to.
    taken: (Option<String>, HashMap<Vec<String>, Taker>),
    /// The id of the first, which may have begun in another file.
    first_transaction: Option<String>,
}

impl Debezium {
    pub fn new(options: &Options) -> Self {
        let key = options.primary_key.iter().map(|name| options.before_renaming(name).into()).collect();
        let (schema, types, taken, first_transaction) = Default::default();
        Self { options: options.clone(), key, schema, types, taken, first_transaction }
    }

    /// There are two if an update moves a row to another key, since the old key must then be deleted.
    pub fn rows_of(&mut self, record: &[u8]) -> Result<Vec<String>> {
        let Record { schema, payload, .. } = serde_json::from_slice(record).map_err(malformed)?;
        self.note(schema.map_or("", RawValue::get))?;
        let event = payload.map_or(record, |payload| payload.get().as_bytes());
        let Record { op, before, after, source, .. } = serde_json::from_slice(event).map_err(malformed)?;
        let source = source.unwrap_or_default();
        let mut rows = match (op.as_deref(), &before, &after) {
            (Some("u"), Some(old), Some(new)) if self.key_differs(old, new) => vec![("d", old), ("c", new)],
            (Some(op @ ("c" | "r" | "u")), _, Some(row)) => vec![(op, row)],
            (Some("d"), Some(row), _) => self.require_logged_key(row, &source).map(|()| vec![("d", row)])?,
            (Some("m"), ..) => Vec::new(),
            (Some("t"), ..) => {
                return Err(bad_file("it is a TRUNCATE; run that statement, and load the records after it"));
            }
            // Kafka's tombstone follows each deletion.
            (None, ..) if is_tombstone(record) => Vec::new(),
            _ => return Err(malformed("it needs an `op`, and the row in `after` or `before`")),
        };
        let transaction = field(&source, "txId").map(RawValue::get).filter(|it| *it != "null");
        // A snapshot's rows and a message have ids too, but they are of no transaction that changes rows.
        if self.first_transaction.is_none() && matches!(op.as_deref(), Some("c" | "u" | "d")) {
            self.first_transaction = transaction.map(String::from);
        }
        let is_move = rows.len() > 1;
        let old_row_tells = before.as_ref().map_or(Told::Nothing, |old| self.told(old, is_move, &source));
        // With no ids, all the records may be of one transaction. A version column says that the later row replaces the other.
        let may_defer = self.options.version_column.is_none()
            && field(&source, "connector").is_some_and(|it| DEFERRING.contains(&it.get()));
        self.spare_taken_keys(&mut rows, transaction.or(may_defer.then_some("")), old_row_tells)?;
        let passes = rows.iter().any(|(op, _)| *op == PASSES_THROUGH);
        let is_compared =
            transaction.is_some() && (is_move || passes || transaction == self.first_transaction.as_deref());
        let told = if is_compared { old_row_tells } else { Told::Nothing };
        rows.into_iter().map(|(op, row)| self.row(op, row, told, &source)).collect()
    }

    /// Those that follow the last record. They are given only once.
    pub fn last_rows(&mut self) -> Result<Vec<String>> {
        let (transaction, taken) = std::mem::take(&mut self.taken);
        let takers = taken.values().filter(|taker| transaction.is_some() && !taker.has_displaced);
        let row = |taker: &Taker| {
            let mut row: Members = serde_json::from_str(&taker.row).map_err(Error::bug)?;
            row.0.retain(|(name, _)| self.is_key(&name.0));
            self.row(MAY_SHARE_KEY, &row, Told::Nothing, &Members::default())
        };
        takers.map(row).collect()
    }

    /// Another row may have the old row's key, from another file or from before the transaction.
    /// Only the coordinator can see that, by the table's values.
    fn told(&self, old: &Members, is_move: bool, source: &Members) -> Told {
        match self.is_whole(old, source) {
            true => Told::All,
            // With no schema, a column's default passes for a value. But only a source that logs this key can tell of a move.
            false if is_move || !self.schema.1.is_empty() => Told::Logged,
            false => Told::Nothing,
        }
    }

    /// Whether an old row is known to have no placeholders. A column that may be NULL is in no key of the source's, so only a
    /// whole row has a value there.
    fn is_whole(&self, Members(columns): &Members, source: &Members) -> bool {
        let is_optional = |name: &str| self.schema.1.get(name).is_some_and(|it| it.optional);
        let shows_it = |name: &str, value: &RawValue| {
            !self.is_key(name) && is_optional(name) && !self.may_be_unlogged(name, value)
        };
        self.options.whole_deletions
            || field(source, "connector").is_none_or(|it| it.get() != "\"postgresql\"")
            || columns.iter().any(|(name, value)| shows_it(&name.0, value))
    }

    fn is_key(&self, name: &str) -> bool {
        self.key.iter().any(|it| it.eq_ignore_ascii_case(name))
    }

    /// Whether a deletion keeps this value of its old row.
    fn keeps(&self, name: &str, value: &RawValue, told: Told) -> bool {
        let is_version = |it: &String| self.options.before_renaming(it).eq_ignore_ascii_case(name);
        let is_told = match told {
            Told::Nothing => false,
            Told::Logged => !self.may_be_unlogged(name, value),
            Told::All => true,
        };
        is_told || self.is_key(name) || self.options.version_column.iter().any(is_version)
    }

    /// The old row may have only the source's own key, and NULLs.
    fn key_differs(&self, old: &Members, new: &Members) -> bool {
        self.key_of(old).zip(self.key_of(new)).is_some_and(|(old, new)| old != new)
    }

    fn key_of(&self, row: &Members) -> Option<Vec<String>> {
        let value = |name: &String| field(row, name).filter(|it| it.get() != "null" && !is_unavailable(it));
        self.key.iter().map(|name| Some(value(name)?.get().into())).collect()
    }

    fn may_be_unlogged(&self, name: &str, value: &RawValue) -> bool {
        may_be_unlogged(value, self.schema.1.get(name).map_or(&Value::Null, |column| &column.default))
    }

    /// PostgreSQL logs only its own key of a deleted row, unless it is told otherwise. With a placeholder in this table's key,
    /// the deletion would miss its row.
    fn require_logged_key(&self, old: &Members, source: &Members) -> Result<()> {
        let (blank, logged): (Vec<_>, Vec<_>) =
            old.0.iter().partition(|(name, value)| self.may_be_unlogged(&name.0, value));
        let is_sure = self.is_whole(old, source) || logged.is_empty();
        match blank
            .iter()
            .find(|(name, value)| self.is_key(&name.0) && value.get() != "null")
            .filter(|_| !is_sure)
        {
            None => Ok(()),
            Some((Unescaped(name), value)) => Err(bad_file(format!(
                "it deletes a key whose {name} is {value}, which may be a placeholder; give this table the source's primary \
                 key, or the source's table REPLICA IDENTITY FULL, and if that is so, give --whole-deletions"
            ))),
        }
    }

    /// Under a deferred constraint a row may take a key before another has left it, as when two exchange theirs. The one that
    /// then leaves must not delete it. If its old row has `told` nothing, it passes for the newcomer, and the coordinator
    /// refuses the load if another had the key.
    fn spare_taken_keys(
        &mut self,
        rows: &mut Vec<(&str, &Members)>,
        transaction: Option<&str>,
        told: Told,
    ) -> Result<()> {
        if transaction != self.taken.0.as_deref() {
            self.taken = (transaction.map(String::from), HashMap::new());
        }
        let is_move = rows.len() > 1;
        for (mut op, row) in std::mem::take(rows) {
            let key = self.key_of(row).unwrap_or_default();
            let taker = self.taken.1.remove(&key);
            if op != "d" {
                if is_move || taker.is_some() || op == "c" && transaction.is_some() {
                    let row = object(row.0.iter().map(|(name, value)| (&*name.0, value)));
                    self.taken
                        .1
                        .insert(key, Taker { row, has_displaced: taker.is_some_and(|it| it.has_displaced) });
                }
            } else if let Some(taker) = taker {
                if told != Told::Nothing
                    && self.is_another_row(row, &serde_json::from_str(&taker.row).map_err(Error::bug)?)
                {
                    self.taken.1.insert(key, Taker { has_displaced: true, ..taker });
                    continue;
                }
                op = if taker.has_displaced || transaction.is_none() { op } else { PASSES_THROUGH };
            }
            rows.push((op, row));
        }
        Ok(())
    }

    fn is_another_row(&self, Members(old): &Members, holder: &Members) -> bool {
        old.iter().any(|(Unescaped(name), value)| {
            let is_known = !self.may_be_unlogged(name, value) && !is_unavailable(value);
            is_known
                && field(holder, name).is_some_and(|its| its.get() != value.get() && !is_unavailable(its))
        })
    }

    fn row(&self, op: &str, Members(columns): &Members, told: Told, source: &Members) -> Result<String> {
        let mut fields = vec![(OPERATION_COLUMN, json!(op).to_string())];
        let deletes = ["d", PASSES_THROUGH].contains(&op);
        for (Unescaped(name), value) in columns {
            let is_wanted = self.options.target(name).is_some();
            let value = match self.schema.1.get(&**name) {
                _ if is_wanted && is_unavailable(value) && !deletes => {
                    return Err(bad_file(format!(
                        "it lacks the value of {name}; give the source's table REPLICA IDENTITY FULL"
                    )));
                }
                _ if deletes && !self.keeps(name, value, told) => "null".into(),
                // A deletion's placeholders need not be of their types.
                _ if deletes && (is_unavailable(value) || value.get() == "\"\"" && self.is_coded(name)) => {
                    "null".into()
                }
                Some(schema) if is_wanted => schema
                    .column(value)
                    .ok_or_else(|| bad_file(format!("its {name} is not a {}", schema.name)))?,
                _ => value.get().into(),
            };
            fields.push((name, value));
        }
        let from_source = self.options.source_field.as_ref().and_then(|name| {
            Some((format!("{SOURCE_PREFIX}{name}"), source.0.iter().find(|(it, _)| it.0 == *name)?.1))
        });
        fields.extend(from_source.iter().map(|(name, value)| (name.as_str(), value.to_string())));
        Ok(object(fields.into_iter()))
    }

    /// Whether the column's strings must be of some form, as those of a UUID or of JSON must.
    fn is_coded(&self, name: &str) -> bool {
        self.schema.1.get(name).is_some_and(|column| matches!(column.declared_type(), Some((_, Some(_)))))
    }

    fn note(&mut self, schema: &str) -> Result<()> {
        if schema != self.schema.0 {
            let envelope = if schema.is_empty() {
                FieldSchema::default()
            } else {
                serde_json::from_str(schema).map_err(malformed)?
            };
            let rows =
                envelope.fields.into_iter().filter(|it| ["before", "after"].contains(&it.field.as_str()));
            let columns = rows.flat_map(|row| row.fields).collect_vec();
            self.types.extend(
                columns.iter().filter_map(|column| Some((column.field.clone(), column.declared_type()?))),
            );
            let columns = columns.into_iter();
            self.schema = (schema.into(), columns.map(|column| (column.field.clone(), column)).collect());
        }
        Ok(())
    }
}

fn is_tombstone(record: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(record)
        .is_ok_and(|it| it.get("payload") == Some(&json!(null)))
}

fn field<'a>(Members(fields): &Members<'a>, name: &str) -> Option<&'a RawValue> {
    fields.iter().find(|(it, _)| it.0.eq_ignore_ascii_case(name)).map(|(_, value)| *value)
}

/// The values are JSON already.
fn object<'a>(fields: impl Iterator<Item = (&'a str, impl std::fmt::Display)>) -> String {
    format!("{{{}}}", fields.map(|(name, value)| format!("{}:{value}", json!(name))).format(","))
}

fn malformed(why: impl std::fmt::Display) -> Error {
    bad_file(format!("it is not a record of Debezium's ({why})"))
}
