//! `has_table_privilege` and `has_schema_privilege`, by which a tool decides what to offer.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use ballpark_cluster::{Caller, Role};
use ballpark_error::Error;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};

use super::plain::table_named;
use super::{has_view, oid};
use crate::relations::Relation;

pub const FUNCTIONS: [&str; 2] = ["has_table_privilege", "has_schema_privilege"];

pub fn functions(relations: &[Relation], caller: &Caller) -> [ScalarUDF; 2] {
    let signature =
        Signature::one_of(vec![TypeSignature::Any(2), TypeSignature::Any(3)], Volatility::Immutable);
    FUNCTIONS.map(|name| {
        let relations = relations.iter().map(|it| (it.name.clone(), oid(it), it.takes_rows)).collect();
        let (user, role) = (caller.name.clone(), caller.role);
        HasPrivilege { name, signature: signature.clone(), relations, user, role }.into()
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct HasPrivilege {
    name: &'static str,
    signature: Signature,
    /// Of each that the caller may read: its name, its id, and whether they may add rows.
    relations: Vec<(String, i64, bool)>,
    user: String,
    role: Role,
}

impl ScalarUDFImpl for HasPrivilege {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&arguments.args)?;
        let texts = arguments.iter().map(|it| Ok(cast(it, &DataType::Utf8)?.as_string::<i32>().clone()));
        let texts = texts.collect::<Result<Vec<_>>>()?;
        let [users @ .., objects, privileges] = &texts[..] else {
            return Err(Error::bug("too few arguments").into());
        };
        if users.iter().flatten().flatten().any(|user| user != self.user) {
            let message = "this tells only of your own privileges; leave the user out, or try SHOW GRANTS";
            return Err(Error::user("unsupported", message).into());
        }
        let by_id = arguments[arguments.len() - 2].data_type().is_integer();
        let key = |name: &String, id: &i64| if by_id { id.to_string() } else { name.clone() };
        let known: HashMap<_, _> =
            self.relations.iter().map(|(name, id, adds)| (key(name, id), *adds)).collect();
        let is_admin = self.role == Role::Admin;
        let has = |object: &str, privilege: &str| {
            let own = privilege.strip_suffix(" with grant option").filter(|_| is_admin).unwrap_or(privilege);
            if self.name == FUNCTIONS[1] {
                return own == "usage" || own == "create" && self.role >= Role::Loader;
            }
            // What is closed is answered for like what is not there.
            let name = table_named(object);
            match (own, known.get(&name)) {
                ("select", found) => found.is_some() || has_view(name.trim_start_matches("pg_catalog.")),
                ("insert", Some(takes_rows)) => *takes_rows,
                ("update" | "delete", Some(takes_rows)) => *takes_rows && is_admin,
                _ => false,
            }
        };
        let answers = objects.iter().zip(privileges).map(|(object, any)| {
            let object = object?;
            Some(any?.to_lowercase().split(',').any(|privilege| has(object, privilege.trim())))
        });
        Ok(ColumnarValue::Array(Arc::new(answers.collect::<BooleanArray>())))
    }
}
