//! `has_table_privilege` and `has_schema_privilege`, by which a tool decides what to offer.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use ballpark_catalog::Privilege;
use ballpark_cluster::{Caller, Role};
use ballpark_error::{Code, Error};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};

use super::plain::{names_of, table_named};
use super::{has_view, oid};
use crate::relations::Listing;

pub const FUNCTIONS: [&str; 2] = ["has_table_privilege", "has_schema_privilege"];

pub fn functions(listing: &Listing, caller: &Caller) -> [ScalarUDF; 2] {
    let signature =
        Signature::one_of(vec![TypeSignature::Any(2), TypeSignature::Any(3)], Volatility::Immutable);
    FUNCTIONS.map(|name| {
        let relations = listing.relations.iter().flat_map(|it| {
            names_of(it).chain([(None, oid(it).to_string())]).map(|name| (name, it.privileges.clone()))
        });
        let (relations, namespaces) = (relations.collect(), listing.namespaces.clone());
        let (user, role) = (caller.name.clone(), caller.role);
        HasPrivilege { name, signature: signature.clone(), relations, namespaces, user, role }.into()
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct HasPrivilege {
    name: &'static str,
    signature: Signature,
    /// What the caller may do to the rows of each that they may read, by each of its names and by its id.
    relations: BTreeMap<(Option<String>, String), Vec<Privilege>>,
    /// Whether they may create tables in each schema.
    namespaces: BTreeMap<String, bool>,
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
            return Err(Error::user(Code::Unsupported, message).into());
        }
        let is_admin = self.role == Role::Admin;
        let has = |object: &str, privilege: &str| {
            let own = privilege.strip_suffix(" with grant option").filter(|_| is_admin).unwrap_or(privilege);
            if self.name == FUNCTIONS[1] {
                let is_it = |name: &str| name == object || super::namespace_oid(name).to_string() == object;
                return own == "usage"
                    || own == "create" && self.namespaces.iter().any(|(name, may)| *may && is_it(name));
            }
            // What is closed is answered for like what is not there.
            let name = table_named(object);
            match (own, self.relations.get(&name)) {
                ("select", found) => found.is_some() || has_view(&name.1),
                ("truncate", Some(held)) => held.contains(&Privilege::Delete),
                (other, Some(held)) => Privilege::named(other).is_some_and(|it| held.contains(&it)),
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
