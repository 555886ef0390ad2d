//! DECLARE, FETCH and CLOSE, by which Ibis and others read a result a part at a time.

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use crate::text;

pub enum Cursor<'a> {
    Declare { name: String, query: &'a str },
    Fetch { name: String, count: usize },
    Close { name: String },
    CloseAll,
}

impl<'a> Cursor<'a> {
    /// `None` for any other statement.
    pub fn of(sql: &'a str) -> Result<Option<Self>> {
        let tokens = text::tokens(sql).unwrap_or_default();
        let words = tokens.iter().take(8).map(|(token, _)| match token {
            Token::Word(word) if word.quote_style.is_some() => word.value.clone(),
            other => other.to_string().to_lowercase(),
        });
        let words: Vec<_> = words.collect();
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        let unsupported = || {
            let forms = "DECLARE name CURSOR FOR SELECT ..., FETCH count FROM name, and CLOSE name";
            Error::user(
                Code::Unsupported,
                format!("a cursor only goes forward, within a transaction: {forms}"),
            )
        };
        Ok(Some(match words[..] {
            ["declare", name, "cursor", "for", ..]
            | ["declare", name, "no", "scroll", "cursor", "for", ..]
            | ["declare", name, "cursor", "without", "hold", "for", ..] => {
                let (_, place) = &tokens[2 + words[2..].iter().take_while(|word| **word != "for").count()];
                Self::Declare { name: name.into(), query: &sql[place.end..] }
            }
            ["fetch", ref how @ .., name] => {
                let how = how.iter().filter(|word| !["forward", "next", "from", "in"].contains(word));
                let count = match how.collect::<Vec<_>>()[..] {
                    [] => 1,
                    [&"all"] => usize::MAX,
                    [count] => count.parse().map_err(|_| unsupported())?,
                    _ => return Err(unsupported()),
                };
                Self::Fetch { name: name.into(), count }
            }
            ["close", "all"] if matches!(&tokens[1].0, Token::Word(it) if it.quote_style.is_none()) => {
                Self::CloseAll
            }
            ["close", name] => Self::Close { name: name.into() },
            ["declare" | "move", ..] => return Err(unsupported()),
            _ => return Ok(None),
        }))
    }
}
