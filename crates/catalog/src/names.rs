//! How the name of a table or view says which schema it is in.
//!
//! The catalog knows each by one *stored name*: `sales.orders` in the schema `sales`, and plain `orders` in `public`. A schema's
//! name has no dot. A name in `public` may have one, so a schema cannot be created while such a name begins with its own.
//!
//! A *personal* schema is a user's private one or a connection's temporary one. It is never created: its name says whose it is.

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

/// Where a table's grants are found if it has none of its own. Like any grants, those outlive what they are on.
pub(crate) fn schema_grants_of(name: &str) -> Option<String> {
    name.split_once('.').map(|(schema, _)| all_tables_in(schema))
}
