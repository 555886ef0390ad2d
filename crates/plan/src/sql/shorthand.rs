//! Functions that analysts bring from DuckDB, spelled out in what DataFusion has.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Value,
    visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

const RENAMED: [(&str, &str); 4] =
    [("variance", "var_samp"), ("strftime", "to_char"), ("ceiling", "ceil"), ("count_if", "sum")];

const DATE_PARTS: [(&str, &str); 12] = [
    ("year", "year"),
    ("quarter", "quarter"),
    ("month", "month"),
    ("week", "week"),
    ("day", "day"),
    ("dayofmonth", "day"),
    ("dayofweek", "dow"),
    ("dayofyear", "doy"),
    ("hour", "hour"),
    ("minute", "minute"),
    ("second", "second"),
    ("epoch", "epoch"),
];

/// Leaves alone whatever it does not know.
pub fn spell_out(expr: &mut Expr) {
    let Expr::Function(call) = expr else { return };
    let name = call.name.to_string().to_lowercase();
    if let Some((_, known)) = RENAMED.iter().find(|(theirs, _)| *theirs == name) {
        call.name = ObjectName::from(vec![Ident::new(*known)]);
    } else if let Some(spelled) = arguments(call).and_then(|args| fill(&template(&name, &args)?, &args)) {
        *expr = spelled;
    }
}

/// Each argument appears once, so that nested calls do not multiply.
fn template(name: &str, args: &[&Expr]) -> Option<String> {
    Some(match (name, args) {
        ("if", [_, _, _]) => "CASE WHEN $1 THEN $2 ELSE $3 END".into(),
        ("sign", [_]) => "CAST(signum($1) AS TINYINT)".into(),
        ("date_diff" | "datediff", [Expr::Value(unit), _, _]) => {
            let unit = unit.value.clone().into_string()?.to_lowercase();
            let unit = unit.trim_end_matches('s');
            let units =
                [("second", 1), ("minute", 60), ("hour", 3_600), ("day", 86_400), ("month", 2_629_746)];
            let seconds = match unit {
                "quarter" => 3 * 2_629_746,
                "year" => 12 * 2_629_746,
                _ => units.iter().find(|(known, _)| *known == unit)?.1,
            };
            // It counts the boundaries crossed. No month begins half a month from where the mean would put it.
            let start = |at| format!("date_part('epoch', date_trunc('{unit}', {at}))");
            format!("CAST(({} - {}) / {seconds} AS BIGINT)", start("$3"), start("$2"))
        }
        (_, [_]) => format!("date_part('{}', $1)", DATE_PARTS.iter().find(|(theirs, _)| *theirs == name)?.1),
        _ => return None,
    })
}

fn arguments(call: &Function) -> Option<Vec<&Expr>> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let each = list.args.iter().map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    each.collect()
}

fn fill(template: &str, args: &[&Expr]) -> Option<Expr> {
    let mut filled = Parser::new(&PostgreSqlDialect {}).try_with_sql(template).ok()?.parse_expr().ok()?;
    let _ = visit_expressions_mut(&mut filled, |expr| {
        if let Expr::Value(value) = expr
            && let Value::Placeholder(name) = &value.value
            && let Ok(number) = name[1..].parse::<usize>()
        {
            *expr = args[number - 1].clone();
        }
        ControlFlow::<()>::Continue(())
    });
    Some(filled)
}

/// DataFusion leaves casts out of the names that it gives to expressions, and so takes `SUM(x)` and
/// `SUM(CAST(x AS INTEGER))` for one column. A call that names the type tells them apart, and is then dropped.
pub fn label_cast(expr: &mut Expr) {
    if let Expr::Cast { expr: value, data_type, .. } = expr
        && !matches!(**value, Expr::Value(_))
    {
        let label = Expr::value(Value::SingleQuotedString(data_type.to_string()).with_empty_span());
        if let Some(labelled) = fill("labelled($1, $2)", &[value, &label]) {
            **value = labelled;
        }
    }
}
