//! The two queries by which asyncpg learns the type of an array. They need more of PostgreSQL's catalog than is here, so each
//! is prepared as a plain query that has its answer.

use pgwire::api::Type;
use pgwire::messages::extendedquery::Parse;

use super::lists::ITEM_TYPES;

const JIT: &str = "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new";
const TYPES: &str = "WITH RECURSIVE typeinfo_tree(";

pub fn simplify(Parse { query, type_oids, .. }: &mut Parse) {
    if query.split_whitespace().eq(JIT.split(' ')) {
        *query = "SELECT 'off' AS cur, 'off' AS new".into();
    } else if query.starts_with(TYPES) && query.contains("ti.oid = any($1::oid[])") {
        let arrays =
            ITEM_TYPES.map(|(array, item)| format!("({}, '{array}', {}, '{item}')", array.oid(), item.oid()));
        *query = format!(
            "SELECT *, 'pg_catalog' AS ns, 'b' AS kind, ',' AS elemdelim, NULL AS basetype, NULL AS range_subtype, \
             NULL AS attrtypoids FROM (VALUES {}) AS arrays (oid, name, elemtype, elemtype_name) WHERE oid = ANY($1)",
            arrays.join(", ")
        );
        *type_oids = vec![Type::OID_ARRAY.oid()];
    }
}
