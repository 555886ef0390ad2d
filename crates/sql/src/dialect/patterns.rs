//! Regular expressions as DuckDB reads them, for a library that reads some of them otherwise.
//!
//! | | The library | DuckDB's RE2 |
//! |---|---|---|
//! | `\d`, `\s`, `\w`, `\b` | of any alphabet | of ASCII |
//! | `[a&&b]`, `[a--b]`, `[a~~b]`, `[[a]]` | sets of sets | the letters themselves |
//! | `\<`, `\>`, `a{ 1}`, `a{,1}` | edges of words, and counts | the letters themselves |
//! | `\\1` and `\10` in a replacement | groups 1 and 10 | a backslash and `1`; group 1 and `0` |
//! | the flag `m` | `^` and `$` match at each line | undoes the flag `s` |

use datafusion::logical_expr::{BinaryExpr, Expr, Like, Operator, lit};

use super::Spelling;
use super::adapt::Adapter;
use super::refusals::text_of;

impl Adapter {
    /// Of one expression, but not of those inside it.
    pub fn respell_patterns(&self, expr: &mut Expr) {
        use Operator::{
            ILikeMatch, LikeMatch, NotILikeMatch, NotLikeMatch, RegexIMatch, RegexMatch, RegexNotIMatch,
            RegexNotMatch,
        };
        use Spelling::{ForFlags, ForLike, ForPattern, ForReplacement};
        let (arguments, spellings): (&mut [Expr], &[Spelling]) = match expr {
            Expr::BinaryExpr(BinaryExpr {
                op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch,
                right,
                ..
            }) => (std::slice::from_mut(right), &[ForPattern]),
            Expr::BinaryExpr(BinaryExpr {
                op: LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch,
                right: pattern,
                ..
            })
            | Expr::Like(Like { pattern, escape_char: None, .. }) => {
                (std::slice::from_mut(pattern), &[ForLike])
            }
            Expr::SimilarTo(like) => (std::slice::from_mut(&mut like.pattern), &[ForPattern]),
            Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
                ("regexp_like", [_, rest @ ..]) => (rest, &[ForPattern, ForFlags]),
                ("regexp_replace", [_, rest @ ..]) => (rest, &[ForPattern, ForReplacement, ForFlags]),
                // DuckDB does not have these, so their flags stay as they are.
                ("regexp_count" | "regexp_instr" | "regexp_match", [_, rest @ ..]) => (rest, &[ForPattern]),
                _ => return,
            },
            _ => return,
        };
        for (argument, spelling) in arguments.iter_mut().zip(spellings) {
            match text_of(argument).and_then(|text| spelling.respell(text).ok()) {
                Some(text) => *argument = lit(text.as_ref()),
                None if self.type_of(argument).is_string() => {
                    *argument = spelling.of(std::mem::take(argument))
                }
                None => {}
            }
        }
    }
}

/// What is ill formed is left for the library to refuse.
pub fn pattern(mut rest: &str) -> String {
    let mut written = String::new();
    while !rest.is_empty() {
        if let Some(quoted) = rest.strip_prefix(r"\Q") {
            let (letters, after) = quoted.split_once(r"\E").unwrap_or((quoted, ""));
            written.extend(letters.chars().map(itself));
            rest = after;
            continue;
        }
        match take(&mut rest) {
            "[" => class(&mut rest, &mut written),
            "{" if !is_count(rest) => written += r"\{",
            r"\b" => written += r"(?-u:\b)",
            r"\B" => written += r"(?-u:\B)",
            item => written += respelled(item),
        }
    }
    // DataFusion has a shortcut for `^..(group)...*$`, which takes it that every match is of the whole text.
    if written.starts_with('^') && written.ends_with(".*$") {
        written += "(?:)";
    }
    written
}

/// From after its `[`.
fn class(rest: &mut &str, written: &mut String) {
    let member = |item: &str| match item {
        "[" | "]" | "&" | "~" | "-" => format!(r"\{item}"),
        item => respelled(item).into(),
    };
    *written += if rest.starts_with('^') { "[^" } else { "[" };
    *rest = rest.strip_prefix('^').unwrap_or(rest);
    let mut is_first = true;
    while !rest.is_empty() {
        if let Some(after) = rest.strip_prefix("[:")
            && let Some(after) =
                after.trim_start_matches(|it: char| it == '^' || it.is_ascii_lowercase()).strip_prefix(":]")
        {
            *written += &rest[..rest.len() - after.len()];
            (*rest, is_first) = (after, false);
            continue;
        }
        let item = take(rest);
        if item == "]" && !is_first {
            return written.push(']');
        }
        *written += &member(item);
        let is_set =
            item.strip_prefix('\\').is_some_and(|it| it.starts_with(|name| "dDsSwWpP".contains(name)));
        if let Some(last) = rest.strip_prefix('-').filter(|last| !is_set && !last.starts_with(']')) {
            *rest = last;
            *written += &format!("-{}", member(take(rest)));
        }
        is_first = false;
    }
}

/// One letter, or one escape.
fn take<'a>(rest: &mut &'a str) -> &'a str {
    let after_letters = |count| rest.char_indices().nth(count).map_or(rest.len(), |(at, _)| at);
    let length = match rest.as_bytes() {
        [b'\\', b'p' | b'P' | b'x', b'{', ..] => rest.find('}').map_or(rest.len(), |at| at + 1),
        [b'\\', b'x', ..] => after_letters(4),
        [b'\\', b'p' | b'P', ..] => after_letters(3),
        [b'\\', ..] => after_letters(2),
        _ => after_letters(1),
    };
    let item;
    (item, *rest) = rest.split_at(length);
    item
}

fn respelled(item: &str) -> &str {
    match item {
        r"\d" => "[0-9]",
        r"\D" => "[^0-9]",
        r"\s" => r"[\t\n\f\r\ ]",
        r"\S" => r"[^\t\n\f\r\ ]",
        r"\w" => "[[:word:]]",
        r"\W" => "[[:^word:]]",
        r"\<" => "<",
        r"\>" => ">",
        item => item,
    }
}

fn itself(letter: char) -> String {
    if r"\.+*?()|[]{}^$# ".contains(letter) { format!(r"\{letter}") } else { letter.into() }
}

/// Whether `2}`, `2,}` or `2,3}` comes next.
fn is_count(rest: &str) -> bool {
    let is_number = |digits: &str| digits == "0" || digits.starts_with(|it| ('1'..='9').contains(&it));
    let (counts, after) = rest.split_at(rest.find(|it: char| !it.is_ascii_digit() && it != ',').unwrap_or(0));
    let (least, most) = counts.split_once(',').unwrap_or((counts, ""));
    after.starts_with('}') && is_number(least) && (most.is_empty() || is_number(most) && !most.contains(','))
}

/// As a template of the library's, in which DataFusion finds nothing more to change.
pub fn replacement(by: &str) -> String {
    let (mut letters, mut template) = (by.chars().peekable(), String::new());
    while let Some(letter) = letters.next() {
        match letter {
            '$' => template += "$$",
            '\\' => match letters.next_if(|&next| next == '\\' || next.is_ascii_digit()) {
                Some(group @ '0'..='9') => template += &format!("${{{group}}}"),
                // No group has this name, so it only keeps the backslash from a digit.
                _ => template += r"\${-}",
            },
            other => template.push(other),
        }
    }
    template
}

/// The last word on each matter holds. `u` is the library's default, and is there since it refuses an empty list.
pub fn flags(flags: &str) -> String {
    let mut kept = String::from("u");
    for flag in flags.chars().filter(|flag| !flag.is_ascii_whitespace()) {
        match flag {
            'c' => kept.retain(|it| it != 'i'),
            'm' | 'n' | 'p' => kept.retain(|it| it != 's'),
            _ if kept.contains(flag) => {}
            _ => kept.push(flag),
        }
    }
    kept
}
