//! The little that is done to SQL as text, before any planner sees it: cutting a script into statements, and
//! putting values in the place of parameters. Both must tell code from strings and comments, so both go
//! through the planner's own tokenizer.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};

use crate::gateway::check_length;

/// Of a DECIMAL.
const MOST_DIGITS: usize = 38;

/// The statements of a script, without empty ones. A script that cannot be read is given whole, so that the
/// planner says what is wrong with it.
pub fn statements(script: &str) -> Vec<&str> {
    let Some(tokens) = tokens(script) else { return vec![script] };
    let statements = tokens.split(|(token, _)| *token == Token::SemiColon);
    statements.filter_map(|tokens| Some(&script[tokens.first()?.1.start..tokens.last()?.1.end])).collect()
}

/// Such a statement has an effect and no rows.
pub fn changes_tables(sql: &str) -> bool {
    const VERBS: [&str; 12] = [
        "CREATE", "DROP", "ALTER", "INSERT", "UPDATE", "DELETE", "MERGE", "TRUNCATE", "GRANT", "REVOKE",
        "RESTORE", "UNDROP",
    ];
    VERBS.contains(&verb(sql).as_str())
}

/// Whether a statement is known to change nothing. No other may be sent twice, or left unfinished.
pub fn only_reads(sql: &str) -> bool {
    const VERBS: [&str; 9] = ["SELECT", "WITH", "FROM", "VALUES", "(", "SHOW", "DESCRIBE", "DESC", "EXPLAIN"];
    VERBS.contains(&verb(sql).as_str())
}

/// A statement's first word, in capitals. Both of the planner's grammars end a comment where PostgreSQL does, and what
/// follows the word is not looked at, since only one of them may be able to read it.
pub fn verb(sql: &str) -> String {
    first_words(sql).next().unwrap_or_default()
}

/// In capitals, and as far as they can be read: the planner takes some statements that PostgreSQL's grammar does not.
pub fn first_words(sql: &str) -> impl Iterator<Item = String> {
    let mut tokens = Vec::new();
    _ = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location_into_buf(&mut tokens);
    let words = tokens.into_iter().filter(|it| !matches!(it.token, Token::Whitespace(_) | Token::SemiColon));
    words.map(|it| it.token.to_string().to_uppercase())
}

/// How many parameters, `$1` and so on, a statement takes.
pub fn parameter_count(sql: &str) -> usize {
    parameters(sql).iter().map(|(number, _)| *number).max().unwrap_or(0)
}

/// The numbers of the parameters that stand anywhere but straight after IN.
pub fn parameters_outside_in(sql: &str) -> HashSet<usize> {
    let is_in = |token: &Token| matches!(token, Token::Word(word) if word.keyword == Keyword::IN);
    let tokens = tokens(sql).unwrap_or_default();
    tokens.windows(2).filter(|pair| !is_in(&pair[0].0)).filter_map(|pair| number_of(&pair[1].0)).collect()
}

/// Whether a parameter stands for the whole list after an IN. The IN of `POSITION(a IN $1)` has none.
pub fn has_parameter_for_list(sql: &str) -> bool {
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    let mut in_position = Vec::new();
    tokens(sql).unwrap_or_default().windows(2).any(|pair| {
        match &pair[1].0 {
            Token::LParen => in_position.push(is(&pair[0].0, Keyword::POSITION)),
            Token::RParen => drop(in_position.pop()),
            _ => {}
        }
        is(&pair[0].0, Keyword::IN) && number_of(&pair[1].0).is_some() && in_position.last() != Some(&true)
    })
}

/// A parameter where it stands for a list.
#[derive(Clone, PartialEq)]
pub struct List {
    pub parameter: usize,
    /// The type of its items, if it is cast as in `$1::INT[]`.
    pub cast: Option<String>,
}

/// Turns `= ANY($1)` into `IN $1` and `<> ALL($1)` into `NOT IN $1`, and says which numbers then stand for lists. With a second
/// cast, a parameter gets a number beyond the statement's own. One that also stands elsewhere is left as it is.
pub fn with_lists_after_in(sql: &str) -> (String, HashMap<usize, List>) {
    use Token::{DoubleColon, LBracket, LParen, RBracket, RParen, Word};
    let tokens = tokens(sql).unwrap_or_default();
    let comparisons = (0..tokens.len()).filter_map(|at| {
        let [(operator, first), (Word(word), _), (LParen, _), (list, _), rest @ ..] = &tokens[at..] else {
            return None;
        };
        let (cast, last) = match rest {
            [(RParen, last), ..] => (None, last),
            [(DoubleColon, _), (Word(to), _), (LBracket, _), (RBracket, _), (RParen, last), ..]
                if to.quote_style.is_none() =>
            {
                (Some(to.value.to_uppercase()), last)
            }
            _ => return None,
        };
        let test = match (operator, word.keyword) {
            (Token::Eq, Keyword::ANY | Keyword::SOME) => "IN",
            (Token::Neq, Keyword::ALL) => "NOT IN",
            _ => return None,
        };
        Some((number_of(list)?, test, cast, first.start..last.end))
    });
    let comparisons: Vec<_> = comparisons.collect();
    let mut other_uses = HashMap::<usize, usize>::new();
    tokens
        .iter()
        .filter_map(|(token, _)| number_of(token))
        .for_each(|number| *other_uses.entry(number).or_default() += 1);
    comparisons.iter().for_each(|(number, ..)| *other_uses.entry(*number).or_default() -= 1);
    let (mut written, mut copied, mut lists) = (String::new(), 0, HashMap::new());
    let mut last = other_uses.keys().copied().max().unwrap_or(0);
    for (parameter, test, cast, place) in
        comparisons.into_iter().filter(|(number, ..)| other_uses[number] == 0)
    {
        let list = List { parameter, cast };
        let is_taken = lists.get(&parameter).is_some_and(|first| *first != list);
        last += usize::from(is_taken);
        let number = if is_taken { last } else { parameter };
        written += &format!("{} {test} ${number} ", &sql[copied..place.start]);
        copied = place.end;
        lists.insert(number, list);
    }
    (written + &sql[copied..], lists)
}

/// Puts SQL expressions, which the caller has made safe, in the place of the parameters.
pub fn bind(sql: &str, values: &[String]) -> Result<String> {
    let sort_keys = if values.is_empty() { HashSet::new() } else { parameters_to_sort_by(sql) };
    let (mut bound, mut copied) = (String::new(), 0);
    for (number, place) in parameters(sql) {
        let value = number.checked_sub(1).and_then(|at| values.get(at));
        let value = value
            .ok_or_else(|| Error::user(Code::BadRequest, format!("no value was given for ${number}")))?;
        let value = digits_of(value).filter(|_| sort_keys.contains(&place.start)).unwrap_or(value);
        let before = &sql[copied..place.start];
        // The grammar takes nothing but a text after ESCAPE.
        let is_escape =
            before.split_whitespace().next_back().is_some_and(|it| it.eq_ignore_ascii_case("escape"))
                && matches!(tokens(value).as_deref(), Some([(Token::SingleQuotedString(_), _)]));
        bound += &if is_escape { format!("{before}{value} ") } else { format!("{before}({value})") };
        copied = place.end;
        check_length(&bound)?;
    }
    Ok(bound + &sql[copied..])
}

/// Where each parameter begins that is a whole item of an ORDER BY or a GROUP BY. A whole number there is a column's place.
fn parameters_to_sort_by(sql: &str) -> HashSet<usize> {
    use Keyword::{
        ASC, BY, DESC, EXCEPT, FETCH, GROUP, HAVING, INTERSECT, LIMIT, NULLS, OFFSET, ORDER, QUALIFY, SELECT,
        UNION, WINDOW,
    };
    let tokens = tokens(sql).unwrap_or_default();
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |(token, _)| token);
    let is = |at, words: &[Keyword]| matches!(token(at), Token::Word(word) if words.contains(&word.keyword));
    // Whether such a list is being read, and the same outside each open parenthesis.
    let (mut is_sorting, mut outer, mut found) = (false, Vec::new(), HashSet::new());
    for (at, (current, place)) in tokens.iter().enumerate() {
        match current {
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut is_sorting)),
            Token::RParen | Token::RBracket => is_sorting = outer.pop().unwrap_or(false),
            Token::Placeholder(_) if is_sorting && (is(at - 1, &[BY]) || *token(at - 1) == Token::Comma) => {
                let ends_item =
                    matches!(token(at + 1), Token::Comma | Token::RParen | Token::SemiColon | Token::EOF);
                found.extend(
                    (ends_item
                        || is(
                            at + 1,
                            &[
                                ASC, DESC, NULLS, FETCH, LIMIT, OFFSET, HAVING, WINDOW, QUALIFY, ORDER,
                                UNION, EXCEPT, INTERSECT,
                            ],
                        ))
                    .then_some(place.start),
                );
            }
            _ if is(at, &[SELECT]) => is_sorting = false,
            _ => is_sorting |= is(at, &[ORDER, GROUP]) && is(at + 1, &[BY]),
        }
    }
    found
}

/// Of a [`literal`] whose type is an integer's.
fn digits_of(literal: &str) -> Option<&str> {
    let (digits, sql_type) = literal.strip_prefix("CAST('")?.split_once("' AS ")?;
    (sql_type.contains("INT") && !sql_type.contains("INTERVAL") && digits.parse::<u16>().is_ok())
        .then_some(digits)
}

/// A value as a literal, of a SQL type or of whichever type its place asks for.
pub fn literal(value: Option<&str>, sql_type: Option<&str>) -> String {
    let quoted = value.map_or("NULL".into(), |text| format!("'{}'", text.replace('\'', "''")));
    match sql_type {
        Some(sql_type) => format!("CAST({quoted} AS {sql_type})"),
        None => quoted,
    }
}

/// A decimal number as a literal that keeps all its digits. One with an exponent is a DOUBLE only if no DECIMAL holds it.
pub fn decimal(number: &str) -> String {
    let number = number.trim();
    let Some(plain) = without_exponent(number) else { return literal(Some(number), Some("DOUBLE")) };
    let (whole, fraction) = plain.split_once('.').unwrap_or((&plain, ""));
    let digits = whole.trim_start_matches(['+', '-', '0']).len().max(1) + fraction.len();
    literal(Some(&plain), Some(&format!("DECIMAL({}, {})", digits.min(MOST_DIGITS), fraction.len())))
}

/// `None` if no DECIMAL holds it.
pub fn without_exponent(number: &str) -> Option<String> {
    match number.split_once(['e', 'E']) {
        Some((digits, power)) => shifted(digits, power.parse().ok()?),
        None => Some(number.into()),
    }
}

/// Some digits times a power of ten, written out.
fn shifted(number: &str, power: i8) -> Option<String> {
    let (sign, digits) = number.split_at(usize::from(number.starts_with(['+', '-'])));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    if !digits.is_ascii() || whole.len() + fraction.len() == 0 {
        return None;
    }
    let places = usize::from(power.unsigned_abs());
    let (whole, fraction) = if power < 0 {
        let whole = format!("{whole:0>places$}");
        let (kept, moved) = whole.split_at(whole.len() - places);
        (kept.to_owned(), format!("{moved}{fraction}"))
    } else {
        let fraction = format!("{fraction:0<places$}");
        let (moved, kept) = fraction.split_at(places);
        (format!("{whole}{moved}"), kept.to_owned())
    };
    let (whole, point) = (whole.trim_start_matches('0'), if fraction.is_empty() { "" } else { "." });
    (whole.len() + fraction.len() <= MOST_DIGITS).then(|| format!("{sign}{whole:0>1}{point}{fraction}"))
}

fn parameters(sql: &str) -> Vec<(usize, Range<usize>)> {
    tokens(sql).into_iter().flatten().filter_map(|(token, place)| Some((number_of(&token)?, place))).collect()
}

fn number_of(parameter: &Token) -> Option<usize> {
    let Token::Placeholder(name) = parameter else { return None };
    Some(name.strip_prefix('$')?.parse::<u16>().ok()?.into())
}

/// Which token closes the parenthesis at `open`, if there is one.
pub fn closing(tokens: &[(Token, Range<usize>)], open: usize) -> Option<usize> {
    let mut depth = 0;
    let closes = |at: &usize| {
        depth += i32::from(tokens[*at].0 == Token::LParen) - i32::from(tokens[*at].0 == Token::RParen);
        depth == 0
    };
    (open..tokens.len()).find(closes).filter(|close| *close > open && tokens[open].0 == Token::LParen)
}

/// The tokens other than white space and comments, and the bytes that each covers.
pub fn tokens(sql: &str) -> Option<Vec<(Token, Range<usize>)>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().ok()?;
    let (mut rest, mut here) = (sql.chars(), Location::new(1, 1));
    let mut offset = |wanted: Location| {
        while here < wanted {
            here = match rest.next() {
                Some('\n') => Location::new(here.line + 1, 1),
                Some(_) => Location::new(here.line, here.column + 1),
                None => break,
            };
        }
        sql.len() - rest.as_str().len()
    };
    let tokens = tokens.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_)));
    Some(tokens.map(|token| (token.token, offset(token.span.start)..offset(token.span.end))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_in_strings_and_comments_end_nothing() {
        let script = "SELECT 'é;' -- ;\n AS \"a;\";; /* ; */ SELECT\n2 ; -- the end";
        assert_eq!(statements(script), ["SELECT 'é;' -- ;\n AS \"a;\"", "SELECT\n2"]);
        assert_eq!(statements("SELECT 'open;"), ["SELECT 'open;"]);
    }

    #[test]
    fn only_what_is_known_to_read_may_be_sent_again() {
        for sql in ["select 1", "; /* /* */ INSERT */ (SELECT 1)", "-- DROP\nFROM t"] {
            assert!(only_reads(sql) && !changes_tables(sql), "{sql}");
        }
        for sql in ["; INSERT INTO t VALUES (1)", "/* /* */ SELECT */ DELETE FROM t", "-- x\rDROP TABLE t"] {
            assert!(!only_reads(sql) && changes_tables(sql), "{sql}");
        }
        assert!(!only_reads("/* SELECT") && !only_reads("MERGE INTO t"));
    }

    #[test]
    fn an_exponent_costs_a_decimal_no_digit() {
        assert_eq!(decimal("1E-8"), "CAST('0.00000001' AS DECIMAL(9, 8))");
        assert_eq!(decimal("-12.5e+3"), "CAST('-12500' AS DECIMAL(5, 0))");
        assert_eq!(decimal("12.345e1"), "CAST('123.45' AS DECIMAL(5, 2))");
        assert_eq!(decimal("1e39"), "CAST('1e39' AS DOUBLE)");
    }

    #[test]
    fn a_bound_value_cannot_become_code() {
        let hostile = r"x\'; DROP TABLE t; --";
        let sql = bind("SELECT '$1', $1 -- $2", &[literal(Some(hostile), None)]).unwrap();
        let tokens: Vec<_> = tokens(&sql).unwrap().into_iter().map(|(token, _)| token).collect();
        let string = |text: &str| Token::SingleQuotedString(text.into());
        assert_eq!(tokens[1..], [string("$1"), Token::Comma, Token::LParen, string(hostile), Token::RParen]);
    }
}
