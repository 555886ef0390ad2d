//! Regular expressions over one text that is itself too much for a step.
//!
//! The library cannot be interrupted. One search takes up to the text's length times the pattern's states, and finding
//! every match can take that for each of them. So here the thread asks whether to carry on between matches, and a search
//! that may be long follows the library's automaton by itself, a byte at a time: Pike's algorithm.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, LargeStringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use ballpark_error::{Code, Error};
use ballpark_memory::carry_on;
use datafusion::common::Result;
use datafusion::logical_expr::ScalarFunctionArgs;
use itertools::Itertools;
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::interpolate;
use regex_automata::util::primitives::{NonMaxUsize, StateID};
use regex_automata::{Input, meta};

use super::text::within_limit;

/// The library makes a search of up to so many pairs of a byte and a state: at worst, most of a second.
const UNBROKEN_PAIRS: usize = 1 << 26;
const ASK_EVERY_STATES: usize = 1 << 16;

/// Where the match and each of its groups begins and ends.
type Slots = Vec<Option<NonMaxUsize>>;

thread_local! {
    /// The rows of a column mostly have the same.
    static LAST: RefCell<Option<Rc<Pattern>>> = const { RefCell::new(None) };
}

/// What a function gives for its one row. `None` if its own code is to say: of a NULL, or of an argument that is wrong.
pub fn evaluate(function: &str, row: &ScalarFunctionArgs) -> Result<Option<ArrayRef>> {
    let as_text = |value: ArrayRef| Ok(cast(&value, &DataType::Utf8View)?);
    let values: Vec<_> = row.args.iter().map(|it| as_text(it.to_array(1)?)).collect::<Result<_>>()?;
    if values.iter().any(|value| value.is_null(0)) {
        return Ok(None);
    }
    let arguments = values.iter().map(|value| value.as_string_view().value(0)).collect_vec();
    let Some(result) = call(function, &arguments).transpose()? else { return Ok(None) };
    Ok(Some(cast(&result, row.return_type())?))
}

fn call(function: &str, arguments: &[&str]) -> Option<Result<ArrayRef>> {
    let (text, pattern) = (arguments[0], arguments[1]);
    let flagged = |flags: Option<&str>| match flags.filter(|it| !it.is_empty()) {
        Some(flags) => Pattern::of(format!("(?{flags}){pattern}")),
        None => Pattern::of(pattern.into()),
    };
    let flags = |at: usize| arguments.get(at).copied();
    let number = |at: usize, usual| arguments.get(at).map_or(Some(usual), |it| it.parse::<usize>().ok());
    let start = || Some(text.char_indices().nth(number(2, 1)?.checked_sub(1)?)?.0);
    let truth = |found: Option<Slots>| Arc::new(BooleanArray::from(vec![found.is_some()])) as _;
    let integer = |number: usize| Arc::new(Int64Array::from(vec![number as i64])) as _;
    Some(match function {
        "like_in_steps" => Pattern::of(like(pattern, "s"))?.find(text, 0).map(truth),
        "ilike_in_steps" => Pattern::of(like(pattern, "si"))?.find(text, 0).map(truth),
        "regexp_like" => flagged(flags(2))?.find(text, 0).map(truth),
        "regexp_replace" => {
            let most = if flags(3).is_some_and(|it| it.contains('g')) { usize::MAX } else { 1 };
            let pattern = flagged(flags(3).map(|it| it.replace('g', "")).as_deref())?;
            let replaced = pattern.replace(text, arguments[2], most);
            replaced.map(|text| Arc::new(LargeStringArray::from(vec![text])) as _)
        }
        "regexp_count" => {
            flagged(flags(3))?.matches(&text[start()?..]).process_results(|all| integer(all.count()))
        }
        "regexp_instr" => {
            let (start, earlier, group) = (start()?, number(3, 1)?.checked_sub(1)?, number(5, 0)?);
            let (pattern, earlier) = (flagged(flags(4))?, if group > 0 { 0 } else { earlier });
            let found = pattern.matches(&text[start..]).process_results(|mut all| all.nth(earlier));
            let place = |slots: Slots| Some(text[..start + span(&slots, group)?.0].chars().count() + 1);
            found.map(|slots| integer(slots.and_then(place).unwrap_or(0)))
        }
        "regexp_match" | "regexp_extract" if text.len().saturating_mul(states(pattern)) > UNBROKEN_PAIRS => {
            Err(Error::user(
                Code::TooLarge,
                format!("this text is too long for {function}; use regexp_replace"),
            )
            .into())
        }
        _ => return None,
    })
}

/// About how many states a regular expression may be in at once. `x{9}` adds nine, and `(..){9}` multiplies by nine.
pub fn states(pattern: &str) -> usize {
    let (mut added, mut factor) = (pattern.len(), 1usize);
    for (at, _) in pattern.match_indices('{') {
        let counts = pattern[at + 1..].split('}').next().unwrap_or_default().split(',');
        let count = counts.filter_map(|count| count.trim().parse().ok()).max().unwrap_or(1);
        match pattern[..at].ends_with([')', '}']) {
            true => factor = factor.saturating_mul(count.max(1)),
            false => added = added.saturating_add(count),
        }
    }
    added.saturating_mul(factor).min(1 << 16)
}

/// The pattern of a LIKE, as a regular expression.
fn like(pattern: &str, flags: &str) -> String {
    let (mut letters, mut regex) = (pattern.chars(), format!("(?{flags})^"));
    while let Some(letter) = letters.next() {
        regex += &match letter {
            '%' => ".*".into(),
            '_' => ".".into(),
            '\\' => format!(r"\x{{{:x}}}", letters.next().unwrap_or(letter) as u32),
            _ => format!(r"\x{{{:x}}}", letter as u32),
        };
    }
    regex + "$"
}

fn span(slots: &Slots, group: usize) -> Option<(usize, usize)> {
    let &[start, end] = slots.chunks(2).nth(group)? else { return None };
    Some((start?.get(), end?.get()))
}

struct Pattern {
    written: String,
    states: usize,
    regex: meta::Regex,
    automaton: NFA,
}

impl Pattern {
    fn of(written: String) -> Option<Rc<Self>> {
        if let Some(last) = LAST.with_borrow(Clone::clone).filter(|it| it.written == written) {
            return Some(last);
        }
        // It refuses a pattern that is too large, and so comes first.
        let regex = meta::Regex::new(&written).ok()?;
        let automaton = NFA::new(&written).ok()?;
        let pattern = Rc::new(Self { states: states(&written), written, regex, automaton });
        LAST.set(Some(pattern.clone()));
        Some(pattern)
    }

    fn replace(&self, text: &str, by: &str, most: usize) -> Result<String> {
        thread_local! {
            static GROUP: meta::Regex = meta::Regex::new(r"\\{1,2}\d+").expect("it is well formed");
        }
        // As in DataFusion, `\1` stands for `${1}`. The corrections that an earlier release has recorded are spelled so.
        let (mut template, mut done) = (String::new(), 0);
        for group in GROUP.with(|it| it.find_iter(by).collect_vec()) {
            template += &format!("{}${{{}}}", &by[done..group.start()], by[group.range()].trim_matches('\\'));
            done = group.end();
        }
        template += &by[done..];

        let (mut replaced, mut done) = (String::new(), 0);
        for slots in self.matches(text).take(most) {
            let slots = slots?;
            let Some((start, end)) = span(&slots, 0) else { break };
            replaced += &text[std::mem::replace(&mut done, end)..start];
            let append = |group, to: &mut String| {
                // What is over the limit is refused, however much more there would be.
                let wanted = span(&slots, group).filter(|_| within_limit(to.len()).is_ok());
                *to += wanted.map_or("", |(start, end)| &text[start..end]);
            };
            let number = |name: &str| self.regex.group_info().to_index(Default::default(), name);
            interpolate::string(&template, append, number, &mut replaced);
            within_limit(replaced.len())?;
        }
        within_limit(replaced.len() + text.len() - done)?;
        Ok(replaced + &text[done..])
    }

    /// As in the library, an empty match does not count where the one before it ended.
    fn matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Result<Slots>> + 'a {
        let mut ended = None;
        let mut next = move || {
            let mut found = self.find(text, ended.unwrap_or(0))?;
            if let Some(at) = ended.filter(|&at| found.as_ref().and_then(|it| span(it, 0)) == Some((at, at)))
            {
                found = if at < text.len() { self.find(text, at + 1)? } else { None };
            }
            ended = found.as_ref().and_then(|it| span(it, 0)).map(|(_, end)| end);
            Ok(found)
        };
        std::iter::from_fn(move || next().transpose())
    }

    fn find(&self, text: &str, from: usize) -> Result<Option<Slots>> {
        carry_on()?;
        if (text.len() - from).saturating_mul(self.states) > UNBROKEN_PAIRS {
            return self.find_by_bytes(text, from);
        }
        let mut slots = vec![None; self.regex.group_info().slot_len()];
        Ok(self.regex.search_slots(&Input::new(text).range(from..), &mut slots).map(|_| slots))
    }

    /// Every way in which the pattern may be matching is followed at once. The most preferred is first.
    fn find_by_bytes(&self, text: &str, from: usize) -> Result<Option<Slots>> {
        let (automaton, bytes) = (&self.automaton, text.as_bytes());
        let unset = Rc::new(vec![None; automaton.group_info().slot_len()]);
        let (mut ways, mut onward) = (Vec::<(StateID, Rc<Slots>)>::new(), Vec::new());
        let (mut seen_at, mut found, mut steps) = (vec![usize::MAX; automaton.states().len()], None, 0usize);
        for at in from..=bytes.len() {
            if found.is_none() && text.is_char_boundary(at) {
                onward.push((automaton.start_anchored(), unset.clone()));
            } else if found.is_some() && onward.is_empty() {
                break;
            }
            ways.extend(onward.drain(..).rev());
            while let Some((state, mut slots)) = ways.pop() {
                if std::mem::replace(&mut seen_at[state], at) == at {
                    continue;
                }
                steps += 1;
                if steps.is_multiple_of(ASK_EVERY_STATES) {
                    carry_on()?;
                }
                let mut go_on = |next: Option<StateID>, slots| onward.extend(next.map(|next| (next, slots)));
                match automaton.state(state) {
                    State::ByteRange { trans } => {
                        go_on(trans.matches(bytes, at).then_some(trans.next), slots)
                    }
                    State::Sparse(ranges) => go_on(ranges.matches(bytes, at), slots),
                    State::Dense(table) => go_on(table.matches(bytes, at), slots),
                    State::Look { look, next } => {
                        ways.extend(
                            automaton.look_matcher().matches(*look, bytes, at).then_some((*next, slots)),
                        );
                    }
                    State::Union { alternates } => {
                        ways.extend(alternates.iter().rev().map(|&next| (next, slots.clone())));
                    }
                    State::BinaryUnion { alt1, alt2 } => {
                        ways.extend([(*alt2, slots.clone()), (*alt1, slots)])
                    }
                    State::Capture { next, slot, .. } => {
                        Rc::make_mut(&mut slots)[*slot] = NonMaxUsize::new(at);
                        ways.push((*next, slots));
                    }
                    State::Fail => {}
                    State::Match { .. } => {
                        found = Some(slots);
                        ways.clear();
                    }
                }
            }
        }
        Ok(found.map(Rc::unwrap_or_clone))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_by_bytes_finds_what_the_library_does() {
        let parts =
            ["a", "(a|ab)", "b*", "(b+?)", "é?", r"\b", "$", "^", "(.)", r"(?i)(\w{2})|B", "(|a)*", "[^a]"];
        let texts = ["", "a", "abab", "baéb ab\nB", "éébba a"];
        for pattern in (0..3).map(|_| parts).multi_cartesian_product().map(|it| it.concat()) {
            let pattern = Pattern::of(pattern).unwrap();
            for text in texts {
                for from in 0..=text.len() {
                    let (ours, theirs) = (pattern.find_by_bytes(text, from), pattern.find(text, from));
                    assert_eq!(ours.unwrap(), theirs.unwrap(), "{} in {text:?} from {from}", pattern.written);
                }
                let ours = pattern.matches(text).map(|it| span(&it.unwrap(), 0).unwrap()).collect_vec();
                assert_eq!(
                    ours,
                    pattern.regex.find_iter(text).map(|it| (it.start(), it.end())).collect_vec()
                );
            }
        }
    }
}
