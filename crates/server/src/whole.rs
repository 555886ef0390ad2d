//! A query as one table, for protocols that have no way to replace a result once it is sent.
//!
//! By default that table is the exact answer. With `until` it is the first usable one, in which each estimated
//! column `x` is a DOUBLE, and `x_low` and `x_high` are added. They come after all the query's own columns, since
//! BI tools take those by position. Clients ask for the columns before the query runs, so they depend on the plan
//! alone: a query that reaches exact first has them too, with bounds equal to `x`. If a DOUBLE cannot hold all the digits of
//! `x`, it is not called exact, and its bounds are the doubles on either side.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Schema, SchemaRef};
use ballpark_cluster::{Caller, Cancellation, QueryRequest, State, Unread, Update, checked, checked_pieces};
use ballpark_error::{Code, Error, Result};
use ballpark_finalize::{InView, Largest};
use ballpark_plan::{ExactPlan, Statement};
use ballpark_sql::ParameterType;
use futures::{Stream, StreamExt};

use crate::audit::Audit;
use crate::gateway::{Gateway, HISTORY_IS_BEHIND, check_length};
use crate::instants;
use crate::liveness::ClientLiveness;
use crate::picking::{Picking, are_keys, have_same_keys};
use crate::precision::Precision;
use crate::text::{self, changes_tables};
use crate::wrapper::{self, Wrapper};

pub struct Whole {
    pub rows: RecordBatch,
    /// What the rows cannot say, above all that they are an estimate.
    pub notice: Option<String>,
    /// For a statement that changes rows, how many.
    pub changed: Option<u64>,
    /// To be kept until the rows have been sent.
    pub unread: Arc<Unread>,
}

impl Gateway {
    /// The columns that [`Self::whole`] will give: none for a statement without rows.
    pub async fn describe(&self, sql: &str, precision: Precision, caller: &Caller) -> Result<SchemaRef> {
        // Most drivers ask this first, and never send a query that it refuses.
        let columns = self.columns(sql, precision, caller).await;
        columns.inspect_err(|error| self.audit(caller, "query", sql).refused(error))
    }

    /// For each of a statement's parameters, the type that its place gives it, or its items if it is a list.
    pub async fn parameter_types(&self, sql: &str, caller: &Caller) -> Result<Vec<Option<ParameterType>>> {
        let names = Vec::from_iter((1..=text::parameter_count(sql)).map(|number| format!("${number}")));
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let (sql, lists) = text::with_lists_after_in(sql);
        let again =
            (names.len() + 1..).map_while(|number| Some(format!("${}", lists.get(&number)?.parameter)));
        let sql = text::bind(&sql, &Vec::from_iter(names.iter().cloned().chain(again)))?;
        let mut types = self.coordinator.inspect(&sql, caller, ballpark_sql::parameter_types).await?;
        Ok(names.iter().map(|name| types.remove(name)).collect())
    }

    async fn columns(&self, sql: &str, precision: Precision, caller: &Caller) -> Result<SchemaRef> {
        check_length(sql)?;
        // It has no columns, and has no plan either while a NULL stands in for its version.
        if text::verb(sql) == "RESTORE" {
            return Ok(Arc::new(Schema::empty()));
        }
        self.gather_history_for(sql, caller).await;
        if let Some((_, plan, _)) = self.wrapper(sql, precision, caller).await? {
            return Ok(columns(&plan.schema, &[], precision));
        }
        let statement = self.coordinator.plan(sql, caller).await?;
        if let Some((schema, estimated)) = statement.estimated_columns().filter(|_| precision.until.is_some())
        {
            return Ok(columns(&schema, &estimated, precision));
        }
        Ok(match statement {
            Statement::Online(plan) => columns(&plan.schema, &[], precision),
            Statement::Nested(plan) => columns(&plan.schema(), &[], precision),
            Statement::Exact(plan) => columns(&plan.schema, &[], precision),
            Statement::Listing(rows) => columns(&rows.schema(), &[], precision),
            Statement::ExplainPiloted(_) => {
                Schema::new(vec![Field::new("plan", DataType::Utf8, true)]).into()
            }
            Statement::ExplainAnalyze(_) => {
                Schema::new(vec![Field::new("analysis", DataType::Utf8, true)]).into()
            }
            Statement::CreateTable { .. }
            | Statement::DropTable { .. }
            | Statement::Write(_)
            | Statement::Access(_) => Schema::empty().into(),
        })
    }

    /// As [`Self::whole`], for a change.
    pub async fn change(
        &self,
        sql: &str,
        cancellation: &Cancellation,
        caller: &Caller,
        liveness: ClientLiveness,
    ) -> Result<Whole> {
        let request = QueryRequest { cancellation: Some(cancellation.clone()), ..QueryRequest::new(sql) };
        Ok(of_a_change(&last_of(self.query(request, caller, liveness).await?).await?))
    }

    pub async fn whole(
        &self,
        sql: &str,
        precision: Precision,
        caller: &Caller,
        liveness: ClientLiveness,
    ) -> Result<Whole> {
        let refused = |error: &Error| self.audit(caller, "query", sql).refused(error);
        check_length(sql).inspect_err(refused)?;
        let Some((wrapper, _, picking)) = self.wrapper(sql, precision, caller).await.inspect_err(refused)?
        else {
            let last =
                last_of(self.query(request_for(sql, precision, None), caller, liveness).await?).await?;
            let estimated = if precision.until.is_some() { &last.estimated[..] } else { &[] };
            if changes_tables(sql) {
                return Ok(of_a_change(&last));
            }
            let rows = table(&last, estimated, precision)?;
            return Ok(Whole { rows, notice: notice(&last, precision), changed: None, unread: last.unread });
        };
        let mut audit = self.audit(caller, "query", sql);
        audit.entry.client = liveness.address();
        let whole = self.wrapped((sql, wrapper, picking), precision, caller, liveness, &mut audit).await;
        whole.inspect_err(|error| {
            if error.code != Code::Cancelled {
                audit.refused(error)
            }
        })
    }

    /// Runs the subquery, and then the rest. In the history they are one query.
    async fn wrapped(
        &self,
        (sql, wrapper, picking): (&str, Wrapper, Picking),
        precision: Precision,
        caller: &Caller,
        liveness: ClientLiveness,
        audit: &mut Audit,
    ) -> Result<Whole> {
        let largest = if picking.is_by_keys(1) { Largest::ALL } else { precision.largest };
        let precision = Precision { bounds: true, largest, ..precision };
        let (began, mut asked) = (Instant::now(), precision);
        let (wrapper, is_history_whole) = (Arc::new(wrapper), self.gather_history_for(sql, caller).await);
        let mut in_view = picking.in_view(false);
        let (mut last, plan, rows) = loop {
            let (request, listener) = (request_for(&wrapper.subquery, asked, in_view), liveness.clone());
            let updates = self.coordinator.query(request, caller, move || listener.has_client()).await;
            let updates = updates.inspect_err(|error| self.metrics.refused(error))?;
            let last = last_of(updates.inspect(|update| audit.note(update))).await?;
            // So it ends if its client leaves now.
            audit.entry.outcome = "cancelled".into();
            let rows = table(&last, &last.estimated, precision)?;
            if last.state == State::Stopped && in_view != picking.in_view(true) {
                let (rows, keys) = (rows.clone(), are_keys(&last.estimated, &last.provisional));
                if self.coordinator.plan_aside(caller, move || have_same_keys(&rows, &keys)).await? {
                    in_view = picking.in_view(true);
                    continue;
                }
            }
            let (given, around) = (widely_known_columns(rows.schema_ref()), wrapper.clone());
            let now = self.coordinator.now_of(&wrapper.subquery, &last, caller)?;
            let clock = caller.clock.clone();
            let plan = self.coordinator.plan_aside(caller, move || around.plan(given, now, clock)).await?;
            let compute = async |plan: ExactPlan| {
                let run = |room| wrapper::run(plan.clone(), rows.clone(), room);
                self.coordinator
                    .compute(caller, (sql, &last), began.elapsed(), || liveness.has_client(), run)
                    .await
            };
            let mut lacks_a_group = false;
            for logical in if last.state == State::Stopped { &picking.searches[..] } else { &[] } {
                let (schema, logical) = (logical.schema().inner().clone(), logical.clone());
                lacks_a_group |= match compute(ExactPlan { schema, logical, ..plan.clone() }).await {
                    // The wrapper itself may never put a test to the key on which it fails.
                    Err(error) if error.is_of_a_value() => true,
                    found => found?.columns().iter().any(|is_it| is_it.as_boolean().true_count() == 0),
                };
            }
            let rows = compute(plan.clone()).await?;
            // Of no rows, an aggregate makes NULLs. The groups that it wants may be ones that the sample has not met.
            let has_nothing = rows.columns().iter().any(|column| column.null_count() == column.len());
            match last.state == State::Stopped && picking.is_by_keys(last.answer.groups) {
                true if last.answer.groups > asked.largest.count() => asked.largest = Largest::ALL,
                true if has_nothing => asked.until = None,
                _ if lacks_a_group => asked.until = None,
                _ => break (last, plan, rows),
            }
        };
        if !is_history_whole {
            last.notice = Some(HISTORY_IS_BEHIND.into());
        }
        let rows = cast_to(columns(&plan.schema, &[], precision), rows.columns(), rows.num_rows())?;
        last.unread.hold(&rows)?;
        audit.entry.outcome = last.state.name().into();
        Ok(Whole { rows, notice: notice(&last, precision), changed: None, unread: last.unread })
    }

    /// The SQL's wrapper and its plan, if it names a subquery's bounds and so has no plan as it stands.
    async fn wrapper(
        &self,
        sql: &str,
        precision: Precision,
        caller: &Caller,
    ) -> Result<Option<(Wrapper, ExactPlan, Picking)>> {
        let lower = sql.to_lowercase();
        let lacks_column = |error: Error| error.code == Code::UnknownColumn;
        if !(lower.contains("_low") || lower.contains("_high"))
            || !self.coordinator.plan(sql, caller).await.is_err_and(lacks_column)
        {
            return Ok(None);
        }
        for wrapper in Wrapper::candidates(sql) {
            let Ok(subquery) = self.coordinator.plan(&wrapper.subquery, caller).await else { continue };
            let Some((schema, estimated)) = subquery.estimated_columns() else { continue };
            let provisional = match &subquery {
                Statement::Online(plan) => plan.finish.provisional_columns(),
                _ => Vec::new(),
            };
            let keys = are_keys(&estimated, &provisional);
            let columns = columns(&schema, &estimated, Precision { bounds: true, ..precision });
            if columns.fields()[schema.fields().len()..].iter().any(|bound| wrapper.names(bound.name())) {
                let clock = caller.clock.clone();
                let planning = move || {
                    let plan = wrapper.plan(columns.clone(), SystemTime::now(), clock)?;
                    let each = columns.fields().iter().enumerate();
                    let each = each.map(|(at, it)| (it.name().clone(), keys.get(at) == Some(&true)));
                    let picking = Picking::of(&plan.logical, each, precision.first_rows())?;
                    Ok(Some((wrapper, plan, picking)))
                };
                return self.coordinator.plan_aside(caller, planning).await;
            }
        }
        Ok(None)
    }
}

fn request_for(sql: &str, precision: Precision, picked: Option<InView>) -> QueryRequest {
    let (Precision { until, largest, confidence, .. }, in_view) =
        (precision, picked.unwrap_or(InView::First(precision.first_rows())));
    // A table that silently lacked groups would mislead, and estimates on the way are shown to nobody.
    let max_rows = if until.is_some() { usize::MAX } else { 1 };
    QueryRequest { until, largest, confidence, max_rows, in_view, ..QueryRequest::new(sql) }
}

async fn last_of(updates: impl Stream<Item = Update>) -> Result<Update> {
    let last = updates.fold(None, async |_, update| Some(update)).await;
    let last = last.ok_or_else(|| Error::bug("a query gave no update"))?;
    match last.state {
        State::Exact | State::Stopped => Ok(last),
        _ => Err(last.error.unwrap_or_else(|| Error::user(Code::Cancelled, "the query was cancelled"))),
    }
}

/// An update's rows, under [`columns`].
fn table(update: &Update, estimated: &[bool], precision: Precision) -> Result<RecordBatch> {
    let rows = &update.answer.rows;
    let mut arrays = rows.columns().to_vec();
    for at in (0..estimated.len()).filter(|at| estimated[*at]) {
        let nearest = Arc::new(doubles(&checked(&arrays[at])?)?);
        if precision.until.is_some() {
            arrays[at] = nearest.clone();
        }
        if !precision.bounds {
            continue;
        }
        arrays.extend(match update.answer.bounds.get(at).and_then(Option::as_ref) {
            Some(bounds) => [&bounds.low, &bounds.high].map(|side| Arc::new(side.clone()) as ArrayRef),
            None if is_rounded(rows.column(at))? => [f64::next_down, f64::next_up]
                .map(|step| Arc::new(nearest.unary::<_, Float64Type>(step)) as _),
            None => [nearest.clone() as ArrayRef, nearest],
        });
    }
    cast_to(columns(&update.schema, estimated, precision), &arrays, rows.num_rows())
}

/// The nearest double to each number. Arrow's own cast of a decimal may miss that.
fn doubles(numbers: &ArrayRef) -> Result<Float64Array> {
    let readable =
        if numbers.data_type().is_decimal() { &cast(numbers, &DataType::Utf8View)? } else { numbers };
    Ok(cast(readable, &DataType::Float64)?.as_primitive().clone())
}

/// Whether any of the numbers reads otherwise as a double.
fn is_rounded(numbers: &ArrayRef) -> Result<bool> {
    if !(numbers.data_type().is_decimal() || numbers.data_type().is_integer()) {
        return Ok(false);
    }
    let numbers = &checked(numbers)?;
    let differs = |text: &str| {
        let digits = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text };
        text.parse::<f64>().is_ok_and(|double| double.to_string() != digits)
    };
    Ok(cast(numbers, &DataType::Utf8View)?.as_string_view().iter().flatten().any(differs))
}

/// Texts stay as views, which may be of a file that is larger than memory. They are copied only as they are sent.
fn cast_to(schema: SchemaRef, arrays: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
    let fields = schema.fields().iter().zip(arrays).map(|(field, array)| match array.data_type() {
        DataType::Utf8View => field.as_ref().clone().with_data_type(DataType::Utf8View),
        _ => field.as_ref().clone(),
    });
    cast_all(Schema::new(fields.collect::<Vec<_>>()).into(), arrays, rows)
}

impl Whole {
    /// The rows stay counted for as long as these are kept.
    pub fn into_pieces(self) -> impl Iterator<Item = Result<RecordBatch>> {
        let Self { rows, unread, .. } = self;
        pieces(rows).inspect(move |_| {
            let _counted = &unread;
        })
    }
}

/// The rows a few at a time, in types that every client knows. There is always a first piece.
pub fn pieces(rows: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    const ROWS_AT_A_TIME: usize = 4096;
    let schema = sent_columns(rows.schema_ref());
    let empty = (rows.num_rows() == 0).then(|| Ok(rows.clone()));
    checked_pieces(rows, ROWS_AT_A_TIME).chain(empty).map(move |piece| {
        let piece = piece?;
        cast_all(schema.clone(), piece.columns(), piece.num_rows())
    })
}

/// As a client gets them.
pub fn sent_columns(schema: &Schema) -> SchemaRef {
    let field =
        |field: &Arc<Field>| Field::clone(field).with_data_type(widely_known(&instants::zoned_type(field)));
    Schema::new(schema.fields().iter().map(field).collect::<Vec<_>>()).into()
}

pub fn widely_known_columns(schema: &Schema) -> SchemaRef {
    let field = |field: &Arc<Field>| field.as_ref().clone().with_data_type(widely_known(field.data_type()));
    Schema::new(schema.fields().iter().map(field).collect::<Vec<_>>()).into()
}

pub fn cast_all(schema: SchemaRef, arrays: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
    let arrays = arrays.iter().zip(schema.fields()).map(|(array, field)| match field.data_type() {
        kind if kind == array.data_type() => Ok(array.clone()),
        kind => instants::convert(&checked(array)?, kind),
    });
    let arrays = arrays.collect::<Result<_>>()?;
    Ok(RecordBatch::try_new_with_options(
        schema,
        arrays,
        &RecordBatchOptions::new().with_row_count(Some(rows)),
    )?)
}

fn columns(schema: &Schema, estimated: &[bool], precision: Precision) -> SchemaRef {
    let (mut own, mut bounds) = (Vec::new(), Vec::new());
    for (at, field) in schema.fields().iter().enumerate() {
        let double = |name| Field::new(name, DataType::Float64, true);
        let is_estimated = estimated.get(at) == Some(&true);
        own.push(match is_estimated && precision.until.is_some() {
            true => double(field.name().clone()),
            false => Field::clone(field).with_data_type(widely_known(field.data_type())).with_nullable(true),
        });
        if is_estimated && precision.bounds {
            let names = schema.fields().iter().map(|it| it.name().as_str());
            bounds.extend(names_of_bounds(field.name(), names).map(double));
        }
    }
    Schema::new([own, bounds].concat()).into()
}

/// `x_low` and `x_high`, with as many underscores after both as keep them apart from the answer's `own` columns.
pub fn names_of_bounds<'a>(column: &str, own: impl Iterator<Item = &'a str> + Clone) -> [String; 2] {
    let mut names = ["low", "high"].map(|side| format!("{column}_{side}"));
    while own.clone().any(|taken| names.iter().any(|name| name.eq_ignore_ascii_case(taken))) {
        names.iter_mut().for_each(|name| name.push('_'));
    }
    names
}

/// The newer Arrow types are unknown to many clients.
pub fn widely_known(kind: &DataType) -> DataType {
    let inner =
        |field: &FieldRef| FieldRef::new(Field::clone(field).with_data_type(widely_known(field.data_type())));
    match kind {
        DataType::Utf8View => DataType::Utf8,
        DataType::Decimal32(digits, scale) | DataType::Decimal64(digits, scale) => {
            DataType::Decimal128(*digits, *scale)
        }
        // Views would also take along all the texts that they were picked from, which may be closed to the client.
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        DataType::List(item) => DataType::List(inner(item)),
        DataType::FixedSizeList(item, count) => DataType::FixedSizeList(inner(item), *count),
        other => other.clone(),
    }
}

fn lines_of(change: &Update) -> impl Iterator<Item = &str> {
    let column = change.answer.rows.columns().first().and_then(|column| column.as_string_opt::<i32>());
    column.into_iter().flatten().flatten()
}

/// From a result such as "deleted 12 rows". Any further lines are warnings.
fn of_a_change(last: &Update) -> Whole {
    let mut lines = lines_of(last);
    let changed = lines.next().and_then(|result| match Vec::from_iter(result.split(' '))[..] {
        ["deleted" | "inserted" | "merged" | "updated", count, _]
        | ["created", _, .., "with", count, "row" | "rows"] => count.parse().ok(),
        _ => None,
    });
    let notice = Some(Vec::from_iter(lines.chain(last.notice.as_deref())).join("; "))
        .filter(|warnings| !warnings.is_empty());
    Whole {
        rows: RecordBatch::new_empty(Schema::empty().into()),
        notice,
        changed,
        unread: last.unread.clone(),
    }
}

fn notice(last: &Update, precision: Precision) -> Option<String> {
    let own = precision.until.and_then(|_| how_close(last, precision));
    let tells_of_history =
        |notice: &Option<String>| notice.as_ref().is_some_and(|it| it.contains(HISTORY_IS_BEHIND));
    match tells_of_history(&last.notice) && !tells_of_history(&own) {
        true => Some(own.map(|own| own + "; ").unwrap_or_default() + HISTORY_IS_BEHIND),
        false => own,
    }
}

fn how_close(last: &Update, precision: Precision) -> Option<String> {
    if last.state == State::Exact {
        let mut columns = last.answer.rows.columns().iter().zip(&last.estimated);
        return if columns.any(|(column, is_estimated)| *is_estimated && is_rounded(column) != Ok(false)) {
            Some("every row was read, but some values are rounded to fit a double; for all their digits, ask with no `until`".into())
        } else if last.estimated.contains(&true) {
            Some("this result is exact".into())
        } else {
            last.notice.clone()
        };
    }
    let read = last.inputs.iter().map(|(alias, fraction)| format!("{:.1}% of {alias}", fraction * 100.0));
    let confidence = (precision.confidence * 1e6).round() / 1e4;
    let bounds = match precision.bounds {
        true => format!("The _low and _high columns bound each value with {confidence}% confidence; NULL means unbounded"),
        false => "Only its largest groups are as close as was asked; ballpark.bounds = on shows how close the rest are".into(),
    };
    let read = read.collect::<Vec<_>>().join(", ");
    let more = last.notice.as_ref().map_or_else(String::new, |it| format!(". {}", it.trim_end_matches('.')));
    Some(format!("this result is an estimate, from {read}. {bounds}. Rare groups may be missing{more}"))
}
