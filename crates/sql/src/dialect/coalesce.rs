//! DataFusion finds no type for `COALESCE(day, '2026-01-01')`, and says so before `adapt` can cast the text. So this
//! stands in for its COALESCE until then.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, internal_err};
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility,
};

use super::TIMESTAMP;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Coalesce;

impl ScalarUDFImpl for Coalesce {
    fn name(&self) -> &str {
        "coalesce"
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("COALESCE is typed by its fields")
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let has = |of: &DataType| args.arg_fields.iter().any(|field| field.data_type() == of);
        let time = [TIMESTAMP, DataType::Date32].into_iter().find(has);
        let as_time = |field: &FieldRef| match &time {
            Some(time) if field.data_type().is_string() || *field.data_type() == DataType::Date32 => {
                Arc::new(field.as_ref().clone().with_data_type(time.clone()))
            }
            _ => field.clone(),
        };
        let fields = fields_with_udf(&args.arg_fields.iter().map(as_time).collect::<Vec<_>>(), &*coalesce())?;
        coalesce().return_field_from_args(ReturnFieldArgs { arg_fields: &fields, ..args })
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("a COALESCE was not adapted")
    }
}
