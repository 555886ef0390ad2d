//! What an update shows, given totals and errors that are known by construction.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema};
use ballpark_catalog::{Snapshot, Stored, Table};
use ballpark_estimate::{Estimator, Width};
use ballpark_finalize::{Answer, Asked, Groups};
use ballpark_plan::{Measure, Statement, plan};
use ballpark_storage::{ColumnStats, SegmentId, SegmentInfo};

/// One table, `t (k, a, b)`, whose values lie between 0 and 500.
fn snapshot() -> Snapshot {
    let fields = ["k", "a", "b"].map(|name| Field::new(name, DataType::Int64, true));
    let columns = vec![ColumnStats { range: Some((0, 500)), distinct: 500, ..ColumnStats::default() }; 3];
    let columns = columns.into_iter().collect();
    let info =
        SegmentInfo { id: SegmentId::random(), partition: None, stored_rows: 1_000, bytes: 0, columns };
    let segments = [Arc::new(Stored::new(info, Vec::new()))].into_iter().collect();
    let schema = Arc::new(Schema::new(fields.to_vec()));
    let table = Table {
        id: 1,
        name: "t".into(),
        schema,
        shard_key: None,
        time_column: None,
        segments,
        last_loads: [0; 32],
        distinct: vec![Default::default(); 3],
        provenance: Default::default(),
        retention: None,
    };
    Snapshot { tables: [("t", Arc::new(table))].into_iter().collect(), ..Snapshot::default() }
}

/// For each group, each measure's total and half-width. Measures are independent.
struct Known(Vec<Vec<(f64, f64)>>);

impl Estimator for Known {
    fn groups(&self) -> usize {
        self.0.len()
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.0[group][measure].0
    }

    fn half_width(&self, group: usize, gradient: &[f64], _: f64) -> Option<Width> {
        Some(Width::plain(
            self.0[group].iter().zip(gradient).map(|((_, half), slope)| half * slope).fold(0.0, f64::hypot),
        ))
    }
}

/// Group `i` has the key `i`. A tenth of each total has been counted.
fn estimate(sql: &str, known: Known, max_rows: usize) -> Answer {
    let Ok(Statement::Online(plan)) = plan(sql, &snapshot()) else { panic!("{sql} is not online") };
    assert_eq!(plan.worker_plan.measures.len(), known.0[0].len(), "the number of measures");
    let totals = |measure: usize| -> ArrayRef {
        let share = if matches!(plan.worker_plan.measures[measure], Measure::Min(_) | Measure::Max(_)) {
            1.0
        } else {
            0.1
        };
        let totals =
            Decimal128Array::from_iter_values(known.0.iter().map(|group| (share * group[measure].0) as i128));
        Arc::new(totals.with_precision_and_scale(38, 0).unwrap())
    };
    let groups = Groups {
        keys: vec![Arc::new(Int64Array::from_iter_values(0..known.groups() as i64))],
        measures: (0..plan.worker_plan.measures.len()).map(totals).collect(),
    };
    plan.finish
        .estimate(
            &groups,
            &known,
            &Asked {
                confidence: 0.95,
                max_rows,
                in_view: Default::default(),
                largest: Default::default(),
                interest: None,
                share: 1.0,
                columns: Vec::new(),
                until: None,
            },
            &|| Ok(()),
        )
        .unwrap()
}

/// The value and bounds of `column` for one group of 100 rows with these other measures.
fn cell(column: &str, measures: &[(f64, f64)]) -> [Option<f64>; 3] {
    let known = Known(vec![[&[(100.0, 0.0)], measures].concat()]);
    let answer = estimate(&format!("SELECT k, {column} FROM t GROUP BY k"), known, 1);
    let bounds = answer.bounds[1].as_ref().unwrap();
    let parts = [answer.rows.column(1).as_primitive::<Float64Type>(), &bounds.low, &bounds.high];
    parts.map(|part| part.iter().next().unwrap().map(|value| (value * 1e6).round() / 1e6))
}

fn keys(answer: &Answer) -> &[i64] {
    answer.rows.column(0).as_primitive::<Int64Type>().values()
}

/// 50 groups. Group `i` has `i + 1` rows, and a sum of 100 that is known to `50 - i` percent.
fn fifty() -> Known {
    Known((0..50).map(f64::from).map(|i| vec![(i + 1.0, 0.0), (100.0, 50.0 - i)]).collect())
}

#[test]
fn a_ratio_has_the_errors_of_both_its_parts() {
    assert_eq!(cell("SUM(a) / SUM(b)", &[(60.0, 8.0), (20.0, 2.0)]), [3.0, 2.5, 3.5].map(Some));
    assert_eq!(cell("2 * AVG(a) + 1", &[(500.0, 10.0)]), [11.0, 10.8, 11.2].map(Some));
}

#[test]
fn no_bound_passes_what_is_certain() {
    assert_eq!(cell("SUM(a)", &[(600.0, 1e6)]), [600.0, 60.0, 1_000_600.0].map(Some));
    assert_eq!(cell("SUM(-a)", &[(-600.0, 1e6)]), [-600.0, -1_000_600.0, -60.0].map(Some));
    assert_eq!(cell("AVG(a)", &[(600.0, 1e6)]), [6.0, 0.0, 500.0].map(Some));
    assert_eq!(cell("COUNT(*) FILTER (WHERE a > 7)", &[(70.0, 1e3)]), [70.0, 7.0, 1070.0].map(Some));
}

#[test]
fn no_interval_is_stated_where_the_shape_of_the_function_is_in_doubt() {
    assert_eq!(cell("SUM(a) / SUM(b)", &[(60.0, 1.0), (20.0, 15.0)]), [Some(3.0), Some(0.0), None]);
    assert_eq!(cell("CASE WHEN SUM(a) > 55 THEN SUM(a) END", &[(60.0, 8.0)]), [Some(60.0), None, None]);
    assert_eq!(cell("CASE WHEN SUM(a) > 45 THEN SUM(a) END", &[(60.0, 8.0)]), [Some(60.0), None, None]);
    assert_eq!(cell("CASE WHEN SUM(a) > 35 THEN SUM(a) END", &[(60.0, 10.0)]), [60.0, 30.0, 90.0].map(Some));
    let just_sure = [60.0, 37.52381, 82.47619].map(Some);
    assert_eq!(cell("CASE WHEN SUM(a) > 39 THEN SUM(a) END", &[(60.0, 8.0)]), just_sure);
    assert_eq!(cell("CASE WHEN SUM(a) > 19 THEN SUM(a) END", &[(60.0, 8.0)]), [60.0, 52.0, 68.0].map(Some));
    let either = "CASE WHEN SUM(a) > 45 THEN SUM(a) ELSE 40 END";
    assert_eq!(cell(either, &[(60.0, 8.0)]), [60.0, 40.0, 80.0].map(Some));
    assert_eq!(cell("SUM(a) % 7", &[(60.0, 0.1)]), [Some(4.0), None, None]);
}

#[test]
fn an_estimate_that_divides_by_zero_is_null_and_no_error() {
    assert_eq!(cell("7 % SUM(a)", &[(0.0, 3.0)]), [None; 3]);
}

#[test]
fn rounding_widens_an_interval_and_never_closes_it() {
    assert_eq!(cell("ROUND(AVG(a))", &[(520.0, 10.0)]), [5.0, 5.0, 5.3].map(Some));
    assert_eq!(cell("CAST(AVG(a) AS INTEGER)", &[(545.0, 10.0)]), [5.0, 5.0, 6.0].map(Some));
}

#[test]
fn extremes_are_bounded_by_the_sample_and_by_the_stored_range() {
    assert_eq!(cell("MIN(a)", &[(12.0, 0.0)]), [12.0, 0.0, 12.0].map(Some));
    assert_eq!(cell("MAX(a % 97)", &[(12.0, 0.0)]), [Some(12.0), Some(12.0), None]);
}

#[test]
fn the_error_is_that_of_the_twenty_largest_groups_even_if_they_are_not_shown() {
    let answer = estimate("SELECT k, SUM(a) FROM t GROUP BY k", fifty(), 3);
    assert_eq!(
        (keys(&answer), answer.groups, answer.error),
        (&[49, 48, 47][..], 50, Some(Width::plain(0.2)))
    );
    let answer = estimate("SELECT k, SUM(a) FROM t GROUP BY k ORDER BY k", fifty(), 3);
    assert_eq!((keys(&answer), answer.groups, answer.error), (&[0, 1, 2][..], 50, Some(Width::plain(0.2))));
}

#[test]
fn having_and_limit_choose_the_groups_that_count() {
    let sql = "SELECT k, SUM(a) FROM t GROUP BY k HAVING COUNT(*) <= 45 ORDER BY k DESC LIMIT 3 OFFSET 1";
    let answer = estimate(sql, fifty(), 2);
    assert_eq!((keys(&answer), answer.groups, answer.error), (&[43, 42][..], 3, Some(Width::plain(0.09))));
}
