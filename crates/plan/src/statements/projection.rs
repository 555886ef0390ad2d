//! Statements about projections.
//!
//! ```sql
//! CREATE PROJECTION priced WITH (cluster_by = at) AS
//! SELECT e.at, e.revenue, q.cost FROM events e LEFT JOIN quotes q ON q.id = e.quote_id
//! ```

use ballpark_catalog::{Change, ProjectionChange, ProjectionDefinition, Snapshot, is_earlier_version};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::{Obstacle, Typed, parse, qualified, quoted, table_name};
use datafusion::sql::sqlparser::ast::{self, CreateTable};
use itertools::Itertools;

use super::clauses::is_plain_table;
use super::definitions::options;
use super::drop::Dropping;
use crate::Avoided;
use crate::Write;
use crate::online::{self};

const FORMS: &str = "the forms are CREATE PROJECTION [IF NOT EXISTS] name [WITH (shard_key = COLUMN, cluster_by = COLUMN)] \
                     AS SELECT columns FROM table [LEFT JOIN ...], and DROP PROJECTION [IF EXISTS] name";

const DEALT: &str = "WITH (dealt = true)";

/// `None` for any other statement. The parser knows these forms only for tables.
pub fn plan(sql: &str, snapshot: &Snapshot) -> Option<Result<Write>> {
    let (verb, rest) = sql.trim_start().split_once(char::is_whitespace)?;
    let (noun, rest) = rest.trim_start().split_once(char::is_whitespace)?;
    let is_one =
        ["create", "drop"].contains(&&*verb.to_lowercase()) && noun.eq_ignore_ascii_case("projection");
    is_one.then(|| as_for_table(&format!("{verb} TABLE {rest}"), snapshot))
}

fn as_for_table(sql: &str, snapshot: &Snapshot) -> Result<Write> {
    let exists = |name: &String| snapshot.projections.contains_key(name);
    let (change, outcome) = match qualified(parse::parse(sql)?, snapshot)? {
        ast::Statement::CreateTable(create) if is_plain_table(&create) => match table_name(&create.name)? {
            name if create.if_not_exists && exists(&name) => {
                return Ok(Write::SameLayout { outcome: format!("{name} exists") });
            }
            name => {
                let outcome = format!("created {name}; SHOW PROJECTIONS says when it is built");
                let definition = definition(&create, sql, snapshot)?;
                (ProjectionChange::Create { name, definition, reason: None }, outcome)
            }
        },
        // Nothing depends on a projection, and what is read here begins with DROP TABLE.
        ref other
            if let Some(Dropping { kind: _, name, if_exists, is_temporary: _, behavior: _ }) =
                Dropping::of(other) =>
        {
            match table_name(name)? {
                name if if_exists && !exists(&name) => {
                    return Ok(Write::SameLayout { outcome: format!("there is no {name}") });
                }
                name => (ProjectionChange::Drop { name: name.clone() }, format!("dropped {name}")),
            }
        }
        _ => return Err(Error::user(Code::BadSql, FORMS)),
    };
    Ok(Write::Define { change: Change::Projection(change), outcome })
}

fn definition(create: &CreateTable, sql: &str, snapshot: &Snapshot) -> Result<ProjectionDefinition> {
    let query = create.query.clone().filter(|_| create.columns.is_empty() && create.constraints.is_empty());
    let typed = Typed::new(query.ok_or_else(|| Error::user(Code::BadSql, FORMS))?, sql, snapshot)?;
    if reads_the_past(&typed) {
        return Err(Error::user(Code::Unsupported, "a projection cannot read an earlier version"));
    }
    let plan = typed.simplified()?;
    let definition = online::defined_by(&plan, &typed.inputs).map_err(|Obstacle(why)| {
        Error::user(Code::Unsupported, format!("this cannot be a projection: {why}"))
    })?;
    if create.table_options.to_string().eq_ignore_ascii_case(DEALT) {
        let table = snapshot.table(&definition.table)?;
        return match definition.joins.is_empty() && definition.columns.len() == table.schema.fields().len() {
            true => Ok(ProjectionDefinition::dealt(definition.table)),
            false => {
                Err(Error::user(Code::Unsupported, format!("the form is {DEALT} AS SELECT * FROM table")))
            }
        };
    }
    let [shard_key, cluster_by] = options(create, plan.schema().as_arrow(), ["shard_key", "cluster_by"])?;
    if cluster_by.is_some_and(|at| {
        let of = plan.schema().field(at).data_type();
        !of.is_integer() && !of.is_temporal()
    }) {
        return Err(Error::user(Code::Unsupported, "cluster_by takes an integer, a date or a timestamp"));
    }
    let [shard_key, cluster_by] = [shard_key, cluster_by].map(|at| Some(definition.columns[at?].clone()));
    Ok(ProjectionDefinition { shard_key, cluster_by, ..definition })
}

/// The projections that would serve a query best. `repeats` says which keys are known not to be unique.
pub fn wishes(
    sql: &str,
    snapshot: &Snapshot,
    avoided: &Avoided,
    repeats: &dyn Fn(&str, &[&String]) -> bool,
) -> Result<Vec<ProjectionDefinition>> {
    let ast::Statement::Query(query) = qualified(parse::parse(sql)?, snapshot)? else {
        return Ok(Vec::new());
    };
    let typed = Typed::new(query, sql, snapshot)?;
    if reads_the_past(&typed) {
        return Ok(Vec::new());
    }
    Ok(online::wishes(&typed.simplified()?, &typed.inputs, (snapshot, avoided), repeats))
}

fn reads_the_past(query: &Typed) -> bool {
    query.inputs.iter().any(|input| is_earlier_version(&input.table))
}

/// What follows the name in the statement that would create it.
pub fn spelled(definition: &ProjectionDefinition) -> String {
    if definition.is_dealt() {
        return format!("{DEALT} AS SELECT * FROM {}", quoted(&definition.table));
    }
    let column = |source: usize, name: &str| format!("t{source}.{}", quoted(name));
    // Two sources may have columns of one name.
    let label =
        |(source, name): &(usize, String)| match definition.columns.iter().filter(|it| it.1 == *name).count()
        {
            1 => quoted(name),
            _ => quoted(&format!("t{source}_{name}")),
        };
    let columns = definition.columns.iter().map(|it| match label(it) {
        label if label == quoted(&it.1) => column(it.0, &it.1),
        label => format!("{} AS {label}", column(it.0, &it.1)),
    });
    let joins = (1..).zip(&definition.joins).map(|(source, join)| {
        let keys = join
            .keys
            .iter()
            .map(|(outer, inner)| format!("{} = {}", column(source, inner), column(join.parent, outer)));
        format!(" LEFT JOIN {} t{source} ON {}", quoted(&join.table), keys.format(" AND "))
    });
    let options = [("shard_key", &definition.shard_key), ("cluster_by", &definition.cluster_by)];
    let options = options
        .iter()
        .filter_map(|(option, of)| Some(format!("{option} = {}", label(of.as_ref()?))))
        .join(", ");
    let with = if options.is_empty() { options } else { format!("WITH ({options}) ") };
    format!(
        "{with}AS SELECT {} FROM {} t0{}",
        columns.format(", "),
        quoted(&definition.table),
        joins.format("")
    )
}
