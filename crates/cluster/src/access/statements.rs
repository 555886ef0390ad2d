//! The statements about people. They are PostgreSQL's, as far as Ballpark has what they speak of.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use ballpark_catalog::{Access, AccessChange, PUBLIC, Setting, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_plan::Statement;
use ballpark_sql::require_same_relation;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, Tokenizer};
use itertools::Itertools;

use super::caller::may_be_the_same;
use super::{Caller, Role};

const FORMS: &str = "GRANT SELECT ON table, ... TO name, ...; REVOKE SELECT ON table, ... FROM name, ...; \
                     ALTER USER name SET setting = value; ALTER USER name RESET setting. \
                     Write ALL TABLES for every table, PUBLIC for everybody, and \"ada@example.com\" in quotes";

const SETTINGS: [(&str, Setting); 4] = [
    ("until", Setting::Until),
    ("confidence", Setting::Confidence),
    ("max_queries", Setting::MaxQueries),
    ("statement_timeout", Setting::StatementTimeout),
];

/// `None` for any other statement.
pub fn plan(caller: &Caller, snapshot: &Snapshot, sql: &str) -> Result<Option<Statement>> {
    let (access, words) = (snapshot.latest_access(), words(sql));
    let words: Vec<_> = words.iter().map(String::as_str).collect();
    let change = match words[..] {
        ["show", "grants"] => return grants(caller, access).map(Some),
        ["show", "user", "settings"] => return settings(caller, access).map(Some),
        [verb @ ("grant" | "revoke"), ref rest @ ..] => grant(verb == "grant", rest, sql),
        ["alter", "user" | "role" | "group", ref rest @ ..] => set(rest)?,
        _ => return Ok(None),
    };
    caller.require(Role::Admin, "change grants or settings")?;
    let change = change.ok_or_else(|| Error::user("bad_sql", format!("the forms are: {FORMS}")))?;
    if let AccessChange::Grant { .. } = change {
        require_same_relations(sql, snapshot)?;
    }
    match &change {
        // ALL is everybody in ALTER USER. Here it would be a user of that name, and a REVOKE would close nothing.
        AccessChange::Grant { grantees, .. }
            if grantees.iter().any(|it| it == "all") && !quotes(sql, "all") =>
        {
            let advice = "write PUBLIC for everybody, and name those who have grants of their own";
            Err(Error::user("bad_sql", format!("a grant is not to or from ALL; {advice}")))
        }
        AccessChange::Grant { relations, grantees, may_read: false }
            if let Some((named, granted)) = misspelt(relations, grantees, access) =>
        {
            let message = format!(
                "that would take nothing from \"{named}\", who may read on by the grant to \"{granted}\""
            );
            Err(Error::user("bad_request", format!("{message}; name that one too, as SHOW GRANTS has it")))
        }
        AccessChange::Set { .. } if caller.require_not_shut_out(&access.after(&change)).is_err() => {
            let advice = format!("first ALTER USER \"{}\" SET max_queries = off", caller.grantee());
            Err(Error::user(
                "bad_request",
                format!("that would shut you out, with no way to undo it; {advice}"),
            ))
        }
        _ => Ok(Some(Statement::Access(change))),
    }
}

/// One of those whom a REVOKE names, with another spelling of them whose grant it would leave.
fn misspelt<'a>(
    relations: &[String],
    grantees: &'a [String],
    access: &'a Access,
) -> Option<(&'a str, &'a str)> {
    let of_all = access.readers.values().chain([&access.default_readers]).filter(|_| relations.is_empty());
    relations.iter().map(|name| access.readers_of(name)).chain(of_all).find_map(|readers| {
        let pairs = grantees.iter().cartesian_product(readers);
        let mut left = pairs.filter(|(_, granted)| !grantees.contains(granted));
        left.find(|(named, granted)| may_be_the_same(named, granted)).map(|(a, b)| (a.as_str(), b.as_str()))
    })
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

fn grant(may_read: bool, words: &[&str], sql: &str) -> Option<AccessChange> {
    let ["select" | "all", "on", rest @ ..] = words else { return None };
    let preposition = if may_read { "to" } else { "from" };
    let name = |words: &[&str]| match words {
        [name] | ["public", ".", name] => Some(name.to_string()),
        _ => None,
    };
    let list = |words: &[&str]| words.split(|word| *word == ",").map(name).collect::<Option<Vec<_>>>();
    // A name in quotes may be any of these words.
    rest.iter().positions(|word| *word == preposition).find_map(|at| {
        let relations = match &rest[..at] {
            ["all", "tables"] | ["all", "tables", "in", "schema", "public"] => Vec::new(),
            all @ [first @ ("table" | "view"), names @ ..] => {
                list(names).or_else(|| list(all).filter(|_| quotes(sql, first)))?
            }
            names => list(names)?,
        };
        Some(AccessChange::Grant { relations, grantees: list(&rest[at + 1..])?, may_read })
    })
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
        return Err(Error::user("bad_request", format!("a user has no setting {name}; there are {known}")));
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
        _ if ["off", "exact"].contains(&text) => return Ok(f64::INFINITY),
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
    value.ok_or_else(|| Error::user("bad_request", format!("'{text}' is not {forms}")))
}

fn grants(caller: &Caller, access: &Access) -> Result<Statement> {
    let named = access.readers.iter().map(|(name, readers)| (name.as_str(), readers));
    let named = named.filter(|(name, _)| caller.may_read(access, name));
    let shown = named.chain([("(any other)", &access.default_readers)]).map(|(relation, readers)| {
        let readers = readers.iter().filter(|reader| caller.role == Role::Admin || caller.is(reader));
        [relation.into(), readers.cloned().collect::<Vec<_>>().join(", ")]
    });
    listing(["relation", "readers"], shown.collect())
}

fn settings(caller: &Caller, access: &Access) -> Result<Statement> {
    let seen =
        access.settings.iter().filter(|((grantee, _), _)| caller.role == Role::Admin || caller.is(grantee));
    let shown = seen.map(|((grantee, setting), value)| {
        let name = SETTINGS.iter().find(|(_, known)| known == setting).map_or("", |(name, _)| name);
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
