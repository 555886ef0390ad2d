//! Dates and times that Spark or Hive wrote in the hybrid calendar, which is Julian before 15 October 1582.
//!
//! Parquet counts days in the Gregorian calendar throughout. A writer in the hybrid calendar stores 0001-01-01 as day
//! -719,164, which is 0000-12-30 to any other reader. Such a value is rebased here to the day that has its name, -719,162.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, MILLISECONDS_IN_DAY};
use ballpark_error::{Code, Error, Result};
use itertools::Itertools;
use parquet::basic::Type;
use parquet::file::metadata::FileMetaData;

use crate::reading::{Column, Origin};

/// 1582-10-15, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1900-01-01. Before it, the hybrid calendar's time zones also had other offsets than today's rules give them.
const FIRST_DAY_OF_AGREED_OFFSETS: i64 = -25_567;
/// 1 March of the year 0 in the Julian calendar. A year that is counted from March ends with its leap day.
const JULIAN_EPOCH: i64 = -719_470;

/// Which values of one top-level field are in the hybrid calendar.
#[derive(Clone, Copy)]
pub struct Calendar {
    hybrid_dates: bool,
    hybrid_times: bool,
    /// An INT96 is an instant, though it is read with no zone. Spark rebases no other time without a zone.
    has_int96: bool,
    is_writer_in_utc: bool,
}

impl Calendar {
    pub fn of(footer: &FileMetaData, root: usize) -> Self {
        let value = |key: &str| {
            let pair = footer.key_value_metadata()?.iter().find(|pair| pair.key == key)?;
            Some(pair.value.as_deref().unwrap_or_default())
        };
        let spark: Option<(u32, u32)> = match value("org.apache.spark.version") {
            Some(version) => version.split('.').map_while(|part| part.parse().ok()).next_tuple(),
            // Spark began to record its version during release 2.4.
            None => value("org.apache.spark.sql.parquet.row.metadata")
                .and(footer.created_by())
                .and_then(|writer| writer.starts_with("parquet-mr").then_some((2, 4))),
        };
        let is_hybrid = |key: &str, first_gregorian_release| {
            value(key).is_some()
                || spark.is_some_and(|release| release < first_gregorian_release)
                || value("writer.date.proleptic") == Some("false")
        };
        let schema = footer.schema_descr();
        let has_int96 = (schema.columns().iter().enumerate())
            .any(|(at, leaf)| leaf.physical_type() == Type::INT96 && schema.get_column_root_idx(at) == root);
        let hybrid_dates = is_hybrid("org.apache.spark.legacyDateTime", (3, 0));
        let zone = value("org.apache.spark.timeZone").or(value("writer.time.zone"));
        Self {
            hybrid_dates,
            hybrid_times: if has_int96 {
                is_hybrid("org.apache.spark.legacyINT96", (3, 1))
            } else {
                hybrid_dates
            },
            has_int96,
            is_writer_in_utc: matches!(zone, Some("UTC" | "Etc/UTC" | "GMT" | "Etc/GMT" | "Z" | "+00:00")),
        }
    }

    pub fn to_gregorian(self, values: ArrayRef, column: &Column) -> Result<ArrayRef> {
        Ok(match values.data_type() {
            DataType::Date32 if self.hybrid_dates => {
                let days = values.as_primitive::<Date32Type>();
                Arc::new(days.unary::<_, Date32Type>(|day| day + days_to_add(day.into()) as i32))
            }
            DataType::Timestamp(unit @ (TimeUnit::Millisecond | TimeUnit::Microsecond), zone)
                if self.hybrid_times && (zone.is_some() || self.has_int96) =>
            {
                let day =
                    if *unit == TimeUnit::Millisecond { MILLISECONDS_IN_DAY } else { MICROSECONDS_IN_DAY };
                let times = cast(&values, &DataType::Int64)?;
                let times = times.as_primitive::<Int64Type>();
                let is_utc = self.is_writer_in_utc || column.origin == Origin::Named;
                if !is_utc && times.iter().flatten().any(|time| time < FIRST_DAY_OF_AGREED_OFFSETS * day) {
                    return Err(depends_on_zone(&column.name));
                }
                let rebased =
                    times.unary::<_, Int64Type>(|time| time + days_to_add(time.div_euclid(day)) * day);
                cast(&rebased, values.data_type())?
            }
            outer
                if (outer.is_nested() || values.as_any_dictionary_opt().is_some())
                    && (self.hybrid_dates || self.hybrid_times) =>
            {
                let data = values.to_data();
                let inside =
                    data.child_data().iter().map(|it| self.to_gregorian(make_array(it.clone()), column));
                let inside = inside.map_ok(|it| it.to_data()).try_collect()?;
                make_array(data.into_builder().child_data(inside).build()?)
            }
            _ => values,
        })
    }
}

/// The calendars agree in the third century, and the Gregorian one leaves out three leap days in every 400 years.
fn days_to_add(hybrid_day: i64) -> i64 {
    if hybrid_day >= FIRST_GREGORIAN_DAY {
        return 0;
    }
    let year = (4 * (hybrid_day - JULIAN_EPOCH) + 3).div_euclid(1461);
    2 - year.div_euclid(100) + year.div_euclid(400)
}

fn depends_on_zone(name: &str) -> Error {
    let message = format!(
        "column {name:?} has a time before 1900 in the old Julian-Gregorian calendar, whose meaning depends on its \
         writer's time zone; give --type {name}=TIMESTAMP to take that for UTC"
    );
    Error::user(Code::BadValue, message)
}

#[cfg(test)]
mod tests {
    use arrow::compute::kernels::cast_utils::Parser;

    use super::*;

    #[test]
    fn every_julian_day_becomes_the_gregorian_day_of_its_name() {
        let mut hybrid_day = -719_164;
        for (year, month) in (1..=1582).cartesian_product(1..=12) {
            let february = if year % 4 == 0 { 29 } else { 28 };
            let first = i64::from(Date32Type::parse(&format!("{year:04}-{month:02}-01")).unwrap());
            for day in 0..[31, february, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31][month - 1] {
                let wanted = if (year, month, day + 1) <= (1582, 10, 4) { first + day } else { hybrid_day };
                assert_eq!(hybrid_day + days_to_add(hybrid_day), wanted, "{year}-{month}-{}", day + 1);
                hybrid_day += 1;
            }
        }
    }
}
