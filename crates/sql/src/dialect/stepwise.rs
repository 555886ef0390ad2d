//! Lets dear functions of text be stopped.
//!
//! Most functions take as long as their arguments are, so a limit on a batch's bytes is one on its time. These compare
//! each part of one text with each part of another, and a batch of them can take minutes. So they are given a few rows at
//! a time, and in between the thread asks whether to carry on.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, LargeStringArray, UInt32Array};
use arrow::compute::kernels::length::length;
use arrow::compute::{cast, concat, take};
use arrow::datatypes::{DataType, FieldRef, Int64Type};
use ballpark_memory::{afford, carry_on};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::SessionStateDefaults;
use datafusion::functions::regex::regexp_like;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, lit,
};
use datafusion::physical_expr_common::datum::apply_cmp;
use itertools::Itertools;

use super::long_match::{self, states};
use super::text::Lengthening;

/// The pairs of a byte of one text and a byte of the other in a step: some tens of milliseconds.
const STEP_PAIRS: usize = 1 << 24;
/// A function keeps every pattern that it has compiled until it returns, and one may take 10 MB.
const STEP_PATTERNS: usize = 4;
/// LIKE keeps only its last.
const STEP_LIKES: usize = 256;
/// With no more states than this, a pattern takes about as long as its texts are.
const FEW_STATES: usize = 64;
/// The search for each match may read the rest of its text, so the matches of a longer text are found one at a time.
const SEARCHED_AT_ONCE: usize = 8 << 10;

/// Has an expression's dear functions work in steps.
pub fn in_steps(expr: Expr) -> Result<Transformed<Expr>> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let is_simple = |pattern: &Expr| {
        pattern.as_literal().is_some_and(|it| it.try_as_str().flatten().map_or(0, states) <= FEW_STATES)
    };
    let is_short = |pattern: &Expr| {
        pattern.as_literal().is_some_and(|it| it.try_as_str().flatten().map_or(0, str::len) <= FEW_STATES)
    };
    let matching = |function: Arc<ScalarUDF>, arguments: Vec<Expr>, is_negated: bool| {
        let call = Stepwise::of(function).call(arguments);
        Transformed::yes(if is_negated { !call } else { call })
    };
    let by_regexp = |text: Expr, pattern: Expr, ignores_case: bool, is_negated| {
        let arguments = [text, pattern].into_iter().chain(ignores_case.then(|| lit("i")));
        matching(regexp_like(), arguments.collect(), is_negated)
    };
    expr.transform_up(|part| {
        Ok(match part {
            Expr::ScalarFunction(ScalarFunction { func, args }) if Stepwise::suits(&func) => {
                Transformed::yes(Stepwise::of(func).call(args))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if [RegexMatch, RegexIMatch, RegexNotMatch, RegexNotIMatch].contains(&op)
                    && !is_simple(&right) =>
            {
                let ignores_case = matches!(op, RegexIMatch | RegexNotIMatch);
                by_regexp(*left, *right, ignores_case, matches!(op, RegexNotMatch | RegexNotIMatch))
            }
            Expr::SimilarTo(like) if like.escape_char.is_none() && !is_simple(&like.pattern) => {
                by_regexp(*like.expr, *like.pattern, like.case_insensitive, like.negated)
            }
            Expr::Like(like) if like.escape_char.is_none_or(|it| it == '\\') && !is_short(&like.pattern) => {
                matching(Like::function(like.case_insensitive), vec![*like.expr, *like.pattern], like.negated)
            }
            other => Transformed::no(other),
        })
    })
}

/// A function, under the same name.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Stepwise(Arc<ScalarUDF>);

impl Stepwise {
    fn suits(function: &ScalarUDF) -> bool {
        let name = function.name();
        (name.starts_with("regexp_")
            || ["levenshtein", "translate", "btrim", "ltrim", "rtrim"].contains(&name))
            && function.inner().downcast_ref::<Self>().is_none()
    }

    fn is_like(&self) -> bool {
        self.0.inner().downcast_ref::<Like>().is_some()
    }

    fn of(function: Arc<ScalarUDF>) -> ScalarUDF {
        Self(function).into()
    }

    pub fn all() -> Vec<ScalarUDF> {
        let dear = SessionStateDefaults::default_scalar_functions().into_iter().filter(|it| Self::suits(it));
        let dear = dear
            .chain([false, true].map(Like::function))
            .chain([Arc::new(super::Digest::RegexpExtract.into())]);
        dear.map(|function| Self::of(Lengthening::of(&function).map_or(function, Arc::new))).collect()
    }

    /// `costs` are in pairs. `ends_step` tells of the rows that must be the last of theirs.
    fn invoke_in_steps(
        &self,
        call: &ScalarFunctionArgs,
        costs: impl Iterator<Item = usize>,
        mut ends_step: impl FnMut(usize) -> bool,
    ) -> Result<ArrayRef> {
        let (mut pieces, mut first, mut pairs) = (Vec::new(), 0, 0usize);
        let mut costs = costs.enumerate().peekable();
        while let Some((row, cost)) = costs.next() {
            pairs = pairs.saturating_add(cost);
            let is_full = costs.peek().is_none_or(|&(_, next)| pairs.saturating_add(next) > STEP_PAIRS);
            if ends_step(row) || is_full {
                carry_on()?;
                let piece = with_arrays(call, row + 1 - first, |all| Ok(all.slice(first, row + 1 - first)))?;
                pieces.push(match if pairs > STEP_PAIRS { self.of_one_long_row(&piece)? } else { None } {
                    Some(result) => result,
                    None => self.0.invoke_with_args(piece)?.into_array(row + 1 - first)?,
                });
                (first, pairs) = (row + 1, 0);
            }
        }
        Ok(concat(&pieces.iter().map(AsRef::as_ref).collect_vec())?)
    }

    fn of_one_long_row(&self, row: &ScalarFunctionArgs) -> Result<Option<ArrayRef>> {
        match self.name() {
            "levenshtein" => long_distance(row).map(Some),
            trim @ ("btrim" | "ltrim" | "rtrim") => long_trim(trim, row).map(Some),
            function => long_match::evaluate(function, row),
        }
    }

    /// In pairs, from the bytes of one row's text and the size of its other argument.
    fn cost(&self, (text, other): (usize, usize)) -> usize {
        let finds_every_match = ["regexp_replace", "regexp_count", "regexp_instr"].contains(&self.name());
        match finds_every_match {
            true if text > SEARCHED_AT_ONCE => usize::MAX,
            true => text.saturating_mul(other.max(text / FEW_STATES)),
            false => text.saturating_mul(other),
        }
    }

    /// Rows with the same pattern go together, so that each is compiled about once.
    fn invoke_by_pattern(&self, call: &ScalarFunctionArgs, patterns: &ArrayRef) -> Result<ArrayRef> {
        let patterns = cast(patterns, &DataType::Utf8View)?;
        let mut sorted = patterns.as_string_view().iter().zip(0u32..).collect_vec();
        sorted.sort_unstable();
        let order: UInt32Array = sorted.iter().map(|&(_, row)| row).collect();
        let call = with_arrays(call, call.number_rows, |all| Ok(take(all, &order, None)?))?;
        let runs = sorted.iter().map(|&(pattern, _)| pattern).dedup_with_count();
        let sizes = runs.flat_map(|(rows, pattern)| std::iter::repeat_n(pattern.map_or(0, states), rows));
        let costs = lengths(&call, 0)?.into_iter().zip(sizes).map(|row| self.cost(row));
        let (mut compiled, most) = (0, if self.is_like() { STEP_LIKES } else { STEP_PATTERNS });
        let results = self.invoke_in_steps(&call, costs, |row| {
            let is_last = sorted.get(row + 1).is_none_or(|next| next.0 != sorted[row].0);
            compiled += usize::from(is_last);
            is_last && compiled % most == 0
        })?;
        let mut places = vec![0; sorted.len()];
        sorted.iter().zip(0u32..).for_each(|(&(_, row), place)| places[row as usize] = place);
        afford(results.get_buffer_memory_size())?;
        Ok(take(&results, &UInt32Array::from(places), None)?)
    }
}

impl ScalarUDFImpl for Stepwise {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        carry_on()?;
        let has_rows =
            call.number_rows > 0 && call.args.iter().any(|it| matches!(it, ColumnarValue::Array(_)));
        let takes_pattern = self.name().starts_with("regexp_") || self.is_like();
        let others = match (call.args.get(1).filter(|_| has_rows), takes_pattern) {
            (None, _) => return self.0.invoke_with_args(call),
            (Some(ColumnarValue::Array(patterns)), true) => {
                return Ok(self.invoke_by_pattern(&call, patterns)?.into());
            }
            (Some(ColumnarValue::Scalar(pattern)), true) => {
                vec![pattern.try_as_str().flatten().map_or(0, states); call.number_rows]
            }
            (Some(_), false) => lengths(&call, 1)?,
        };
        let costs = lengths(&call, 0)?.into_iter().zip(others).map(|row| self.cost(row));
        Ok(self.invoke_in_steps(&call, costs, |_| false)?.into())
    }
}

/// LIKE and ILIKE, as functions.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Like {
    ignores_case: bool,
    signature: Signature,
}

impl Like {
    fn function(ignores_case: bool) -> Arc<ScalarUDF> {
        Arc::new(Self { ignores_case, signature: Signature::any(2, Volatility::Immutable) }.into())
    }
}

impl ScalarUDFImpl for Like {
    fn name(&self) -> &str {
        if self.ignores_case { "ilike_in_steps" } else { "like_in_steps" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let operator = if self.ignores_case { Operator::ILikeMatch } else { Operator::LikeMatch };
        apply_cmp(operator, &call.args[0], &call.args[1])
    }
}

fn with_arrays(
    call: &ScalarFunctionArgs,
    number_rows: usize,
    change: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ScalarFunctionArgs> {
    let args = call.args.iter().map(|arg| match arg {
        ColumnarValue::Array(values) => change(values).map(ColumnarValue::from),
        scalar => Ok(scalar.clone()),
    });
    Ok(ScalarFunctionArgs { args: args.try_collect()?, number_rows, ..call.clone() })
}

/// The bytes of one argument in each row.
fn lengths(call: &ScalarFunctionArgs, at: usize) -> Result<Vec<usize>> {
    Ok(match &call.args[at] {
        ColumnarValue::Scalar(text) => {
            vec![text.try_as_str().flatten().map_or(0, str::len); call.number_rows]
        }
        ColumnarValue::Array(texts) => match length(texts) {
            Ok(lengths) => {
                let lengths = cast(&lengths, &DataType::Int64)?;
                lengths.as_primitive::<Int64Type>().iter().map(|it| it.unwrap_or(0) as usize).collect()
            }
            Err(_) => vec![0; texts.len()],
        },
    })
}

/// The edit distance of one pair of texts that is itself too much for a step.
fn long_distance(row: &ScalarFunctionArgs) -> Result<ArrayRef> {
    let letters = |at: usize| -> Result<Vec<char>> {
        let text = cast(&row.args[at].to_array(1)?, &DataType::Utf8View)?;
        Ok(text.as_string_view().value(0).chars().collect())
    };
    let (one, other) = (letters(0)?, letters(1)?);
    let mut distances = (0..=other.len()).collect_vec();
    for (done, letter) in one.iter().enumerate() {
        carry_on()?;
        let mut diagonal = std::mem::replace(&mut distances[0], done + 1);
        for (at, against) in other.iter().enumerate() {
            let least =
                (diagonal + usize::from(letter != against)).min(distances[at].min(distances[at + 1]) + 1);
            diagonal = std::mem::replace(&mut distances[at + 1], least);
        }
    }
    Ok(cast(&Int64Array::from(vec![distances[other.len()] as i64]), row.return_type())?)
}

/// A trim of such a pair. DataFusion would search the second text for each letter that it takes off the first.
fn long_trim(function: &str, row: &ScalarFunctionArgs) -> Result<ArrayRef> {
    let argument = |at: usize| -> Result<_> { Ok(cast(&row.args[at].to_array(1)?, &DataType::Utf8View)?) };
    let (text, letters) = (argument(0)?, argument(1)?);
    let (text, mut unwanted) = (text.as_string_view().value(0), HashSet::new());
    letters.as_string_view().value(0).chars().for_each(|letter| _ = unwanted.insert(letter));
    let is_unwanted = |letter| unwanted.contains(&letter);
    let trimmed = match function {
        "ltrim" => text.trim_start_matches(is_unwanted),
        "rtrim" => text.trim_end_matches(is_unwanted),
        _ => text.trim_matches(is_unwanted),
    };
    Ok(cast(&LargeStringArray::from(vec![trimmed]), row.return_type())?)
}
