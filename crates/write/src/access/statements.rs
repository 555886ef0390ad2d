//! The statements about people. They are PostgreSQL's, as far as Ballpark has what they speak of.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use ballpark_catalog::{
    Access, AccessChange, GROUP, PUBLIC, PUBLIC_SCHEMA, Privilege, Setting, Snapshot, USER, WriteGrant,
    all_tables_in, is_staged_by_a_load, login_name, personal_schema_of, schema_granted_by, staged_for,
    tombstones_owner,
};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::Statement;
use ballpark_sql::{require_same_relation, resolve};
use datafusion::sql::sqlparser::ast::Ident;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, Tokenizer};
use itertools::Itertools;

use super::caller::may_be_the_same;
use super::{Caller, Role};

const FORMS: &str = "GRANT SELECT ON table, ... TO name, ...; REVOKE SELECT ON table, ... FROM name, ...; \
                     the same with any of SELECT, INSERT, UPDATE and DELETE, or with ALL; \
                     ALTER USER name SET setting = value; ALTER USER name RESET setting; \
                     ALTER USER name NOLOGIN; ALTER USER name LOGIN. \
                     GRANT CREATE ON SCHEMA name TO name. \
                     Write ALL TABLES [IN SCHEMA name] for every table, PUBLIC for everybody, and \"ada@example.com\" in quotes";

const SETTINGS: [(&str, Setting); 5] = [
    ("until", Setting::Until),
    ("confidence", Setting::Confidence),
    ("max_queries", Setting::MaxQueries),
    ("statement_timeout", Setting::StatementTimeout),
    ("private_quota", Setting::PrivateQuota),
];

/// `None` for any other statement.
pub fn plan(caller: &Caller, snapshot: &Snapshot, sql: &str) -> Result<Option<Statement>> {
    let (access, words) = (snapshot.latest_access(), words(sql));
    let words: Vec<_> = words.iter().map(String::as_str).collect();
    let change = match words[..] {
        ["show", "grants"] => return grants(caller, access).map(Some),
        ["show", "write", "grants"] => return write_grants(caller, access).map(Some),
        ["show", "user", "settings"] => return settings(caller, access).map(Some),
        ["revoke", ref rest @ ..] if rest.iter().take_while(|it| **it != "on").contains(&"usage") => {
            let advice = "to close one, REVOKE SELECT ON ALL TABLES IN SCHEMA name";
            return Err(Error::user(
                Code::Unsupported,
                format!("everybody has USAGE on every schema; {advice}"),
            ));
        }
        [verb @ ("grant" | "revoke"), ref rest @ ..] => {
            grant(verb == "grant", rest, sql, snapshot).transpose()?
        }
        ["alter", kind @ ("user" | "role" | "group"), name, verb @ ("login" | "nologin")]
        | ["alter", kind @ ("user" | "role" | "group"), name, "with", verb @ ("login" | "nologin")] => {
            Some(login(kind, name, verb == "login")?)
        }
        ["alter", "user" | "role" | "group", ref rest @ ..] => set(rest)?,
        _ => return Ok(None),
    };
    caller.require(Role::Admin, "change grants or settings")?;
    let change = change.ok_or_else(|| Error::user(Code::BadSql, format!("the forms are: {FORMS}")))?;
    if let Some((_, grantees)) = change.names() {
        require_same_relations(sql, snapshot)?;
        // ALL is everybody in ALTER USER. Here it would be a user of that name, and a REVOKE would close nothing.
        if grantees.iter().any(|it| it == "all") && !quotes(sql, "all") {
            let advice = "write PUBLIC for everybody, and name those who have grants of their own";
            return Err(Error::user(Code::BadSql, format!("a grant is not to or from ALL; {advice}")));
        }
    }
    require_effect_on_schemas(&change, words.get(1) == Some(&"all"), access)?;
    if let Some((named, granted, verb)) = misspelt(&change, access) {
        let message = format!(
            "that would take nothing from \"{named}\", who may {verb} on by the grant to \"{granted}\""
        );
        return Err(Error::user(
            Code::BadRequest,
            format!("{message}; name that one too, as SHOW GRANTS has it"),
        ));
    }
    match &change {
        _ if change.shuts_out() == Some(&login_name(&caller.name)) => Err(Error::user(
            Code::BadRequest,
            "that would shut you out, with no way to undo it; ask another admin",
        )),
        AccessChange::Set { .. } if caller.require_not_shut_out(&access.after(&change)).is_err() => {
            let advice = format!("first ALTER USER \"{}\" SET max_queries = off", caller.grantee());
            Err(Error::user(
                Code::BadRequest,
                format!("that would shut you out, with no way to undo it; {advice}"),
            ))
        }
        _ => Ok(Some(Statement::Access(change))),
    }
}

/// Of the privileges on a schema itself, only CREATE can be given or taken, and not on `public`.
fn require_effect_on_schemas(change: &AccessChange, is_of_all: bool, access: &Access) -> Result<()> {
    let AccessChange::GrantCreate { relations, grantees, gives } = change else { return Ok(()) };
    let reads = |name: &String| grantees.iter().any(|it| access.readers_of(name).contains(it));
    let message = if *gives && relations.contains(&all_tables_in(PUBLIC_SCHEMA)) {
        "it takes the loader role to create tables in public; give them that, or CREATE on another schema"
    } else if !gives && is_of_all && access.reached_by(relations).iter().any(reads) {
        "that would take only CREATE, and they would go on reading; \
         write REVOKE CREATE ON SCHEMA name, or REVOKE ALL ON ALL TABLES IN SCHEMA name"
    } else {
        return Ok(());
    };
    Err(Error::user(Code::Unsupported, message))
}

/// One of those whom a REVOKE names, another spelling of them whose grant it would leave, and what that grant allows.
fn misspelt<'a>(change: &'a AccessChange, access: &'a Access) -> Option<(&'a str, &'a str, &'static str)> {
    let (relations, grantees) = change.names()?;
    let (relations, mut holders) = (access.reached_by(relations), Vec::new());
    if let AccessChange::GrantCreate { gives: false, .. } = change {
        let creators = relations.iter().filter_map(|it| access.schemas.creators.get(schema_granted_by(it)?));
        holders.extend(creators.flatten().map(|creator| (creator, "create")));
    }
    if let Some(AccessChange::Grant { may_read: false, .. }) = change.of_reading() {
        let of_all =
            access.readers.values().chain([&access.default_readers]).filter(|_| relations.is_empty());
        let readers = relations.iter().map(|name| access.readers_of(name)).chain(of_all).flatten();
        holders.extend(readers.map(|reader| (reader, "read")));
    }
    if let AccessChange::GrantWrites(WriteGrant { privileges, gives: false, .. }) = change {
        let writers = &access.writers;
        let of_all = writers.named.values().chain([&writers.default]).filter(|_| relations.is_empty());
        let grants = relations.iter().map(|name| writers.of(name)).chain(of_all).flatten();
        holders.extend(grants.filter(|(it, _)| privileges.contains(it)).map(|(_, writer)| (writer, "write")));
    }
    holders.retain(|(holder, _)| !grantees.contains(holder));
    let found =
        grantees.iter().cartesian_product(holders).find(|(named, (it, _))| may_be_the_same(named, it));
    found.map(|(named, (holder, verb))| (named.as_str(), holder.as_str(), verb))
}

pub fn lists_projections(sql: &str) -> bool {
    sql.len() < 100 && words(sql) == ["show", "projections"]
}

fn quotes(sql: &str, word: &str) -> bool {
    tokens(sql).contains(&Token::make_word(word, Some('"')))
}

fn require_same_relations(sql: &str, snapshot: &Snapshot) -> Result<()> {
    tokens(sql).into_iter().try_for_each(|token| match token {
        Token::Word(word) => require_same_relation(&word.into_ident(Span::empty()), snapshot),
        _ => Ok(()),
    })
}

fn tokens(sql: &str) -> Vec<Token> {
    Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().unwrap_or_default()
}

/// Unquoted words are in lower case.
fn words(sql: &str) -> Vec<String> {
    let word = |token| match token {
        Token::Whitespace(_) | Token::SemiColon => None,
        Token::Word(word) if word.quote_style.is_some() => Some(word.value),
        Token::SingleQuotedString(text) => Some(text),
        other => Some(other.to_string().to_lowercase()),
    };
    tokens(sql).into_iter().filter_map(word).collect()
}

fn grant(gives: bool, words: &[&str], sql: &str, snapshot: &Snapshot) -> Option<Result<AccessChange>> {
    let (named, rest) = words.split_at(words.iter().position(|word| *word == "on")?);
    let (rest, preposition) = (&rest[1..], if gives { "to" } else { "from" });
    let tables = |names| Some(list(names)?.iter().map(|parts| table_to_grant(parts, snapshot)).collect());
    let schemas = |names| {
        let schema = |name: &String| snapshot.schema_named(name).map(all_tables_in).and_then(grantable);
        Some(single_names(names)?.iter().map(schema).collect())
    };
    // A name in quotes may be any of these words.
    rest.iter().positions(|word| *word == preposition).find_map(|at| {
        let (relations, is_on_schemas): (Result<Vec<_>>, _) = match &rest[..at] {
            ["all", "tables"] => (Ok(Vec::new()), false),
            ["all", "tables", "in", "schema", names @ ..] => (schemas(names)?, false),
            ["schema", names @ ..] if let Some(schemas) = schemas(names) => (schemas, true),
            all @ [first @ ("table" | "view"), names @ ..] => {
                (tables(names).or_else(|| tables(all).filter(|_| quotes(sql, first)))?, false)
            }
            names => (tables(names)?, false),
        };
        let (with_create, (with_select, privileges)) = match is_on_schemas {
            true => (has_create(named)?, Default::default()),
            false => (false, privileges(named)?),
        };
        let grantees = single_names(&rest[at + 1..])?;
        Some(relations.map(|relations| match (with_create, with_select && privileges.is_empty()) {
            (true, _) => AccessChange::GrantCreate { relations, grantees, gives },
            (_, true) => AccessChange::Grant { relations, grantees, may_read: gives },
            _ => {
                AccessChange::GrantWrites(WriteGrant { relations, grantees, privileges, with_select, gives })
            }
        }))
    })
}

fn login(kind: &str, name: &str, is_let_in: bool) -> Result<AccessChange> {
    if kind == "group" || name.starts_with(GROUP) || ["all", PUBLIC].contains(&name) {
        let advice = "name each person, or set a group's max_queries to 0";
        return Err(Error::user(Code::BadRequest, format!("LOGIN and NOLOGIN are for one user; {advice}")));
    }
    let grantee = login_name(name.strip_prefix(USER).unwrap_or(name));
    Ok(AccessChange::Set { grantee, setting: Setting::Login, value: (!is_let_in).then_some(f64::INFINITY) })
}

/// The parts of each name in a list.
fn list<'a>(words: &[&'a str]) -> Option<Vec<Vec<&'a str>>> {
    let parts = |name: &[&'a str]| {
        matches!(name, [_] | [_, ".", _] | [_, ".", _, ".", _])
            .then(|| name.iter().step_by(2).copied().collect())
    };
    words.split(|word| *word == ",").map(parts).collect()
}

fn single_names(words: &[&str]) -> Option<Vec<String>> {
    list(words)?.iter().map(|parts| Some(parts.iter().exactly_one().ok()?.to_string())).collect()
}

fn table_to_grant(parts: &[&str], snapshot: &Snapshot) -> Result<String> {
    let name = parts.iter().map(|part| Ident::with_quote('"', *part)).collect_vec();
    resolve(&name.into(), snapshot).and_then(grantable)
}

fn grantable(name: String) -> Result<String> {
    if personal_schema_of(&name).is_some() {
        let message =
            "a private or temporary table has no grants; to share one, copy it with CREATE TABLE AS";
        return Err(Error::user(Code::Unsupported, message));
    }
    let staged = is_staged_by_a_load(&name).then(|| staged_for(&name));
    if let Some(table) = tombstones_owner(&name).or(staged) {
        return Err(Error::user(Code::Unsupported, format!("{name} has the grants of {table}; name that")));
    }
    Ok(name)
}

/// Whether a list of privileges on a schema has CREATE. Everybody has the other one, USAGE.
fn has_create(words: &[&str]) -> Option<bool> {
    if let ["all"] | ["all", "privileges"] = words {
        return Some(true);
    }
    let named = single_names(words).filter(|all| all.iter().all(|it| it == "create" || it == "usage"))?;
    Some(named.iter().any(|it| it == "create"))
}

/// Whether a list of privileges has SELECT, and its others.
fn privileges(words: &[&str]) -> Option<(bool, Vec<Privilege>)> {
    if let ["all"] | ["all", "privileges"] = words {
        return Some((true, Privilege::ALL.into()));
    }
    let items = words.split(|word| *word == ",").map(|item| item.iter().exactly_one().ok().copied());
    let items: Vec<_> = items.collect::<Option<_>>()?;
    let others = items.iter().filter(|item| **item != "select").map(|item| Privilege::named(item));
    Some((items.contains(&"select"), others.collect::<Option<_>>()?))
}

fn set(words: &[&str]) -> Result<Option<AccessChange>> {
    let [grantee, verb, rest @ ..] = words else { return Ok(None) };
    let (name, value) = match (*verb, rest.strip_prefix(&["ballpark", "."]).unwrap_or(rest)) {
        ("reset", [name]) | ("set", [name, "=" | "to", "default"]) => (name, None),
        ("set", [name, "=" | "to", value @ ..]) => (name, Some(value.concat())),
        _ => return Ok(None),
    };
    let Some(&(_, setting)) = SETTINGS.iter().find(|(known, _)| known == name) else {
        let known = SETTINGS.map(|(known, _)| known).join(", ");
        return Err(Error::user(
            Code::BadRequest,
            format!("a user has no setting {name}; there are {known}"),
        ));
    };
    let value = value.map(|text| read(setting, &text.replace(' ', "").to_lowercase())).transpose()?;
    Ok(Some(AccessChange::Set {
        grantee: if *grantee == "all" { PUBLIC } else { grantee }.into(),
        setting,
        value,
    }))
}

/// A setting's value, from a text in lower case with no spaces. `off` is infinite.
pub fn read(setting: Setting, text: &str) -> Result<f64> {
    let (number, unit) =
        text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let number = number.parse::<f64>().ok();
    let scaled = |units: &[(&str, f64)]| Some(number? * units.iter().find(|(known, _)| *known == unit)?.1);
    let share = || scaled(&[("", 1.0), ("%", 0.01)]).filter(|share| *share > 0.0 && *share < 1.0);
    let (value, forms) = match setting {
        Setting::Confidence => (share(), "a share like '95%'"),
        Setting::PrivateQuota => {
            let units = [("", 0), ("kb", 1), ("mb", 2), ("gb", 3), ("tb", 4)];
            (scaled(&units.map(|(unit, power)| (unit, 1024_f64.powi(power)))), "a size like '500MB' or '2GB'")
        }
        _ if ["off", "exact"].contains(&text) => return Ok(f64::INFINITY),
        Setting::Login => (None, "off"),
        Setting::Until => (share(), "a share like '1%', or exact"),
        Setting::MaxQueries => {
            (scaled(&[("", 1.0)]).filter(|count| count.fract() == 0.0), "a whole number, or off")
        }
        Setting::StatementTimeout => {
            let seconds = scaled(&[("ms", 0.001), ("s", 1.0), ("min", 60.0), ("h", 3600.0), ("d", 86_400.0)]);
            (
                seconds.filter(|seconds| (0.001..1e9).contains(seconds)),
                "a time like '30s', '5min' or '1h', or off",
            )
        }
    };
    value.ok_or_else(|| Error::user(Code::BadRequest, format!("'{text}' is not {forms}")))
}

/// The grants on each name that the caller may read, and then on any other table in `public`. New schemas start with others, once
/// a grant has named that one.
fn by_relation<'a, T>(
    caller: &Caller,
    access: &Access,
    (named, default): (&'a BTreeMap<String, T>, &'a T),
) -> impl Iterator<Item = (&'a str, &'a T)> {
    let public = all_tables_in(PUBLIC_SCHEMA);
    let rest = match named.get(&public) {
        Some(own) => vec![("(any other)", own), ("(new schemas)", default)],
        None => vec![("(any other)", default)],
    };
    let named = named.iter().filter(move |(name, _)| **name != public && caller.may_read(access, name));
    named.map(|(name, grants)| (name.as_str(), grants)).chain(rest)
}

fn grants(caller: &Caller, access: &Access) -> Result<Statement> {
    let shown =
        by_relation(caller, access, (&access.readers, &access.default_readers)).map(|(relation, readers)| {
            let readers = readers.iter().filter(|reader| caller.role == Role::Admin || caller.is(reader));
            [relation.into(), readers.cloned().collect::<Vec<_>>().join(", ")]
        });
    listing(["relation", "readers"], shown.collect())
}

fn write_grants(caller: &Caller, access: &Access) -> Result<Statement> {
    let all = by_relation(caller, access, (&access.writers.named, &access.writers.default));
    let shown = all.flat_map(|(table, grants)| {
        let seen = grants.iter().filter(|(_, to)| caller.role == Role::Admin || caller.is(to));
        seen.map(move |(privilege, to)| [table.into(), privilege.name().into(), to.clone()])
    });
    let creators = access.schemas.creators.iter().flat_map(|(schema, creators)| {
        let seen = creators.iter().filter(|to| caller.role == Role::Admin || caller.is(to));
        seen.map(|to| [all_tables_in(schema), "CREATE".into(), to.clone()])
    });
    listing(["relation", "privilege", "grantee"], shown.chain(creators).collect())
}

fn settings(caller: &Caller, access: &Access) -> Result<Statement> {
    let seen =
        access.settings.iter().filter(|((grantee, _), _)| caller.role == Role::Admin || caller.is(grantee));
    let shown = seen.map(|((grantee, setting), value)| {
        let name = SETTINGS.iter().find(|(_, known)| known == setting).map_or("login", |(name, _)| name);
        let unit = if *setting == Setting::StatementTimeout { "s" } else { "" };
        [
            grantee.clone(),
            name.into(),
            if value.is_finite() { format!("{value}{unit}") } else { "off".into() },
        ]
    });
    listing(["name", "setting", "value"], shown.collect())
}

fn listing<const N: usize>(names: [&str; N], rows: Vec<[String; N]>) -> Result<Statement> {
    let column =
        |at: usize| Arc::new(StringViewArray::from_iter_values(rows.iter().map(|row| &row[at]))) as ArrayRef;
    let columns = names.iter().enumerate().map(|(at, name)| (name, column(at), true));
    Ok(Statement::Listing(RecordBatch::try_from_iter_with_nullable(columns)?))
}
