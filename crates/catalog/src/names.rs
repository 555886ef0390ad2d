//! How the name of a table or view says which schema it is in.
//!
//! The catalog knows each by one *stored name*: `sales.orders` in the schema `sales`, and plain `orders` in `public`. A schema's
//! name has no dot. A name in `public` may have one, so a schema cannot be created while such a name begins with its own.
//!
//! A *personal* schema is a user's private one or a connection's temporary one. It is never created: its name says whose it is.

use crate::{Snapshot, staged_for};

pub const DATABASE: &str = "ballpark";
pub const PUBLIC_SCHEMA: &str = "public";
/// What each user calls their own private schema, and each connection its temporary one.
pub const PRIVATE_SCHEMA: &str = "private";
pub const TEMPORARY_SCHEMA: &str = "pg_temp";

const PERSONAL: &str = "private:";
const ALL_TABLES: &str = ".(all tables)";

pub fn stored_name(schema: &str, table: &str) -> String {
    if schema == PUBLIC_SCHEMA { table.into() } else { format!("{schema}.{table}") }
}

pub fn private_schema(user: &str) -> String {
    format!("{PERSONAL}{}", escaped(user))
}

/// A new one each time.
pub fn temporary_schema(user: &str, coordinator: &str) -> String {
    format!("{}:{}:{:016x}", private_schema(user), escaped(coordinator), rand::random::<u64>())
}

fn escaped(name: &str) -> String {
    name.replace('%', "%25").replace('.', "%2E").replace(':', "%3A")
}

/// The schema of a stored name, if it is a personal one.
pub fn personal_schema_of(name: &str) -> Option<&str> {
    name.split_once('.').map(|(schema, _)| schema).filter(|schema| is_personal(schema))
}

pub(crate) fn is_personal(schema: &str) -> bool {
    schema.starts_with(PERSONAL)
}

/// The user whose private or temporary table this is.
pub(crate) fn owner_of(name: &str) -> Option<String> {
    let user = personal_schema_of(name)?.split(':').nth(1)?;
    Some(user.replace("%2E", ".").replace("%3A", ":").replace("%25", "%"))
}

/// Whether the table is one of this user's private or temporary ones.
pub fn is_personal_to(name: &str, user: &str) -> bool {
    personal_schema_of(name).and_then(|schema| schema.split(':').nth(1)).is_some_and(|it| it == escaped(user))
}

pub fn is_temporary(name: &str) -> bool {
    coordinator_of(name).is_some()
}

/// Whether the table is a temporary one of a connection to this coordinator.
pub fn is_temporary_at(name: &str, coordinator: &str) -> bool {
    coordinator_of(name).is_some_and(|it| it == escaped(coordinator))
}

fn coordinator_of(name: &str) -> Option<&str> {
    personal_schema_of(name)?.split(':').nth(2)
}

/// The name that holds the grants on those of a schema's tables which have none of their own.
pub fn all_tables_in(schema: &str) -> String {
    format!("{schema}{ALL_TABLES}")
}

/// The inverse of [`all_tables_in`].
pub fn schema_granted_by(name: &str) -> Option<&str> {
    name.strip_suffix(ALL_TABLES)
}

/// Where a table's grants are sought if it has none of its own. Like any grants, those outlive what they are on. A name with a dot
/// is in `public` unless there has been such a schema.
pub(crate) fn schema_grants_of(name: &str) -> impl Iterator<Item = String> {
    let schemas = name.split_once('.').map(|(schema, _)| schema).into_iter();
    schemas.chain(schema_granted_by(name).is_none().then_some(PUBLIC_SCHEMA)).map(all_tables_in)
}

/// The first part of a name, without any quotes around it, and what follows its dot.
fn first_part(text: &str) -> (String, Option<&str>) {
    let quoted = text.strip_prefix('"').and_then(|inner| {
        let is_plain = |part: &str| !part.is_empty() && !part.replace("\"\"", "").contains('"');
        inner.match_indices('"').find_map(|(at, _)| {
            let (part, after) = (&inner[..at], &inner[at + 1..]);
            let rest = after.strip_prefix('.');
            (is_plain(part) && (after.is_empty() || rest.is_some()))
                .then(|| (part.replace("\"\"", "\""), rest))
        })
    });
    quoted.unwrap_or_else(|| {
        text.split_once('.').map_or((text.into(), None), |(it, rest)| (it.into(), Some(rest)))
    })
}

impl Snapshot {
    /// The stored name of a table that a load, an export or a restore names by one text. That is read as SQL reads
    /// `[[ballpark.]schema.]table`, but it keeps its capitals and needs no quotes. A table whose stored name is that very text is meant first.
    pub fn table_named(&self, text: &str) -> String {
        let (name, staging) = text.split_at(staged_for(text).len());
        if self.has_relation(name) {
            return text.into();
        }
        let is_schema = |it: &str| it == PRIVATE_SCHEMA || self.has_schema(it);
        let names_a_schema = |rest: &str| matches!(first_part(rest), (schema, Some(_)) if is_schema(&schema));
        let parts = match first_part(name) {
            (first, Some(rest)) if first == DATABASE && !is_schema(&first) && names_a_schema(rest) => {
                first_part(rest)
            }
            parts => parts,
        };
        let stored = match parts {
            (table, None) => table,
            (schema, Some(rest)) => match first_part(rest) {
                (table, None) => stored_name(&schema, &table),
                _ => stored_name(&schema, rest),
            },
        };
        self.stored_name_of(&stored) + staging
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_names_the_table_that_sql_would_take_it_for() {
        let names = [
            ("public.t", "t"),
            ("ballpark.public.\"My \"\"t\"\"\"", "My \"t\""),
            ("\"private:ada\".bid", "private:ada.bid"),
            ("\"a.b\"", "a.b"),
            ("public.t (loading 0123456789ab)", "t (loading 0123456789ab)"),
            ("ballpark.2026.csv", "ballpark.2026.csv"),
            ("5\" pipes", "5\" pipes"),
            ("\"a\" or \"b\"", "\"a\" or \"b\""),
        ];
        for (text, stored) in names {
            assert_eq!(Snapshot::default().table_named(text), stored);
        }
    }

    #[test]
    fn a_private_table_tells_its_owner() {
        let user = "a.b:c%2E";
        assert_eq!(owner_of(&stored_name(&private_schema(user), "t")).as_deref(), Some(user));
    }
}
