//! Time zones in SQL. Their rules come from `ballpark_timezone`, and no zone's name may reach Arrow's older ones.

use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use ballpark_error::{Error, Result};
use ballpark_timezone::Zone;
use datafusion::common::not_impl_err;
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility,
};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;

use super::adapt::Adapter;
use super::{Spelling, TIMESTAMP};

/// `time_in_zone(instant, zone)`, which `AT TIME ZONE` is written out as. Each row may have a zone of its own.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct TimeInZone;

impl ScalarUDFImpl for TimeInZone {
    fn name(&self) -> &str {
        "time_in_zone"
    }

    fn signature(&self) -> &Signature {
        static TYPES: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![TIMESTAMP, DataType::Utf8View], Volatility::Immutable));
        &TYPES
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, _: &[DataType]) -> Planned<DataType> {
        Ok(TIMESTAMP)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Planned<ColumnarValue> {
        let instants = call.args[0].to_array(call.number_rows)?;
        let instants = instants.as_primitive::<TimestampMicrosecondType>();
        let times = match &call.args[1] {
            ColumnarValue::Scalar(name) if let Some(Some(name)) = name.try_as_str() => {
                let zone = Zone::named(name)?;
                instants.try_unary(|instant| local_time(&zone, instant))?
            }
            names => local_times(instants, names.to_array(call.number_rows)?.as_string_view().iter())?,
        };
        Ok(ColumnarValue::Array(Arc::new(times)))
    }
}

fn local_time(zone: &Zone, instant: i64) -> Result<i64> {
    zone.local_time(instant).ok_or_else(|| Error::user("overflow", "a local time lies outside the calendar"))
}

fn local_times<'a>(
    instants: &TimestampMicrosecondArray,
    names: impl Iterator<Item = Option<&'a str>>,
) -> Result<TimestampMicrosecondArray> {
    // Finding a zone takes a lock that all threads share, so each is found once for the batch.
    let mut zones = HashMap::new();
    let times = instants.iter().zip(names).map(|row| {
        let (Some(instant), Some(name)) = row else { return Ok(None) };
        let zone = match zones.entry(name) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Zone::named(name)?),
        };
        local_time(zone, instant).map(Some)
    });
    times.collect()
}

impl Adapter {
    /// Some of DataFusion's functions read a text as a time by themselves. A zone that it names is resolved first.
    pub fn resolve_zone_names(&self, expr: &mut Expr) -> Planned<()> {
        // The default of LAG or LEAD.
        if let Expr::WindowFunction(call) = expr
            && let [value, _, default @ ..] = call.params.args.as_mut_slice()
            && self.type_of(value).is_temporal()
        {
            self.respell_texts(default, Spelling::ForZoneName);
        }
        let Expr::ScalarFunction(call) = expr else { return Ok(()) };
        let times = match (call.func.name(), call.args.as_mut_slice()) {
            ("from_unixtime", [_, _]) => {
                return not_impl_err!(
                    "from_unixtime takes no zone; write to_timestamp(..) AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo'"
                );
            }
            (name, [time, formats @ ..])
                if name.starts_with("to_timestamp") || ["to_date", "to_unixtime"].contains(&name) =>
            {
                self.respell_texts(formats, Spelling::ForTimeFormat);
                std::slice::from_mut(time)
            }
            ("to_char", [time, _]) => std::slice::from_mut(time),
            ("date_part" | "date_bin", [_, times @ ..]) => times,
            ("nvl2", [_, values @ ..]) if values.iter().any(|value| self.type_of(value).is_temporal()) => {
                values
            }
            _ => return Ok(()),
        };
        self.respell_texts(times, Spelling::ForZoneName);
        Ok(())
    }

    fn respell_texts(&self, values: &mut [Expr], spelling: Spelling) {
        for text in values.iter_mut().filter(|value| self.type_of(value).is_string()) {
            *text = spelling.of(std::mem::take(text));
        }
    }
}
