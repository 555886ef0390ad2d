//! `current_user` and its like, which are written without parentheses. A column of such a name comes first.

use std::ops::ControlFlow;

use ballpark_catalog::Snapshot;
use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::ast::{Expr, FunctionArguments, Statement, Value};

use crate::shorthand::fill;
use crate::visit::{visit_expressions, visit_expressions_mut};

const NAMES: [&str; 3] = ["current_user", "session_user", "localtimestamp"];

pub fn are_in(statement: &Statement) -> bool {
    visit_expressions(statement, |it| name_of(it).map_or(ControlFlow::Continue(()), ControlFlow::Break))
        .is_break()
}

/// Writes out the one that the planner has taken for a missing column, and says whether there was one.
pub fn write_out(statement: &mut Statement, error: &DataFusionError, snapshot: &Snapshot) -> bool {
    let DataFusionError::SchemaError(cause, _) = error.iter().next().unwrap_or(error).find_root() else {
        return false;
    };
    let SchemaError::FieldNotFound { field, .. } = &**cause else { return false };
    let user = Expr::value(Value::SingleQuotedString(snapshot.viewer_name().unwrap_or_default().into()));
    let template = if field.name == "localtimestamp" {
        "CAST(labelled(now(), 'TIMESTAMP') AS TIMESTAMP)"
    } else {
        "CAST($1 AS TEXT)"
    };
    let mut is_found = false;
    _ = visit_expressions_mut(statement, |expr| {
        if name_of(expr) == Some(&field.name)
            && let Some(value) = fill(template, &[&user])
        {
            (*expr, is_found) = (value, true);
        }
        ControlFlow::<()>::Continue(())
    });
    is_found
}

fn name_of(expr: &Expr) -> Option<&'static str> {
    let name = match expr {
        Expr::Identifier(name) => name,
        Expr::Function(call) if call.args == FunctionArguments::None => call.name.0.first()?.as_ident()?,
        _ => return None,
    };
    NAMES.into_iter().find(|it| name.quote_style.is_none() && name.value.eq_ignore_ascii_case(it))
}
