//! Random queries that go on from the groups of others, or that need a subquery's value first.
//!
//! Whatever picks, orders or ranks rows is exact to the last digit, and ends in every key, so there is one right answer.

use std::cell::RefCell;

use super::Dice;
use super::expression::Scope;
use super::query::{Query, Sources, clause, equal_keys};

pub fn draw(dice: &Dice) -> Query {
    let maker = Maker { dice, joins: RefCell::default() };
    let sql = match dice.below(14) {
        0..2 => maker.over_rows(),
        2 => maker.by_key(),
        3 => maker.compared(),
        4 | 5 => maker.beside_keys(),
        _ => maker.over_groups(),
    };
    Query { sql, joins: maker.joins.into_inner() }
}

struct Maker<'a> {
    dice: &'a Dice,
    joins: RefCell<Vec<String>>,
}

impl Maker<'_> {
    /// A SELECT over a few joined tables. `parts` gives its columns, and what follows its WHERE.
    fn select(&self, parts: impl FnOnce(&Scope) -> (String, String)) -> String {
        let Sources { with, from, mut conditions, aliases, joins, .. } =
            Sources::draw(self.dice, self.dice.pick(&[0, 0, 1, 2]));
        self.joins.borrow_mut().extend(joins);
        let scope = Scope { dice: self.dice, aliases: &aliases };
        conditions.extend(self.dice.one_in(2).then(|| scope.test()));
        let (columns, tail) = parts(&scope);
        let (with, filter) = (clause("WITH ", &with, ", "), clause(" WHERE ", &conditions, " AND "));
        format!("{with} SELECT {columns} FROM {from}{filter}{tail}")
    }

    /// Has the integer keys `p` and `q`, the count `c`, and the exact totals `s` and `t`.
    fn groups(&self) -> String {
        self.select(|scope| {
            let key = || match self.dice.below(6) {
                0 => format!("EXTRACT(month FROM {})", scope.column(&["day", "moment"])),
                1 => scope.column(&["j", "n"]),
                _ => format!("{} % {}", scope.column(&["k", "n", "id", "j"]), self.dice.pick(&[2, 5, 30])),
            };
            let total = || format!("({})::DECIMAL(30, 6)", scope.exact_aggregate());
            let total = || {
                if self.dice.one_in(3) { total() } else { format!("SUM({})", scope.column(&["n", "price"])) }
            };
            let having = format!(" HAVING COUNT(*) {} {}", scope.comparison(), self.dice.pick(&[40, 5000]));
            (
                format!("{} AS p, {} AS q, COUNT(*) AS c, {} AS s, {} AS t", key(), key(), total(), total()),
                format!(" GROUP BY 1, 2{}", if self.dice.one_in(10) { &having } else { "" }),
            )
        })
    }

    fn value(&self) -> String {
        let term = || self.dice.pick(&["c", "s", "t"]);
        match self.dice.below(10) {
            0 => format!("({} - {})", term(), term()),
            1 => format!("CASE WHEN q > 0 THEN {} ELSE 0 END", term()),
            2 => format!("CASE WHEN q = 1 THEN {} END", term()),
            3 => format!("COALESCE({}, 0)", term()),
            4 => format!("({} * q)", term()),
            _ => term().into(),
        }
    }

    fn aggregate(&self) -> String {
        match self.dice.below(10) {
            0 => "COUNT(*)".into(),
            1 | 2 => format!("{}({})", self.dice.pick(&["AVG", "MIN", "MAX", "COUNT"]), self.value()),
            3 => format!("SUM({}) / NULLIF(SUM({}), 0)", self.value(), self.value()),
            4 => format!("SUM({}) FILTER (WHERE q <> 1)", self.value()),
            _ => format!("SUM({})", self.value()),
        }
    }

    fn window(&self) -> String {
        let (dice, value) = (self.dice, self.value());
        let (all, in_order) =
            dice.pick(&[("", "ORDER BY p, q"), ("PARTITION BY p", "PARTITION BY p ORDER BY q")]);
        let frame = dice.pick(&["", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"]);
        match dice.below(7) {
            0 | 1 => format!("{value} / NULLIF(SUM({value}) OVER ({all}), 0)"),
            2 => format!("{}({value}) OVER ({all})", dice.pick(&["AVG", "MAX", "COUNT"])),
            3 => format!("{}({value}) OVER ({in_order} {frame})", dice.pick(&["SUM", "SUM", "AVG", "MIN"])),
            4 => {
                format!("{value} - {}({value}) OVER ({in_order})", dice.pick(&["LAG", "LEAD", "FIRST_VALUE"]))
            }
            5 => format!("ROW_NUMBER() OVER ({all} ORDER BY {value} DESC, p, q)"),
            _ => format!("{}() OVER ({all} ORDER BY {value} DESC)", dice.pick(&["RANK", "DENSE_RANK"])),
        }
    }

    fn over_groups(&self) -> String {
        let dice = self.dice;
        let other = if dice.one_in(2) { "SELECT * FROM g".into() } else { self.groups() };
        let kind = dice.pick(&["", "", "LEFT ", "RIGHT ", "FULL "]);
        let on = dice.pick(&["g.p = h.p AND g.q = h.q", "g.p = h.p + 1 AND g.q = h.q"]);
        let joined = format!(
            "SELECT COALESCE(g.p, h.p + 1000) AS p, COALESCE(g.q, h.q) AS q, g.c, h.s, {} AS t FROM g {kind}JOIN h ON {on} \
             WHERE g.p IS NOT NULL OR h.p IS NOT NULL",
            dice.pick(&["g.t", "g.s - h.s", "COALESCE(g.t, 0) + COALESCE(h.t, 0)"]),
        );
        let rows = match dice.below(9) {
            0 | 1 => joined,
            2 => "SELECT p, 2 * q AS q, c, s, t FROM g UNION ALL SELECT p + 1000, q, c, s, t FROM h WHERE p >= 0".into(),
            3 => format!("SELECT * FROM g WHERE c {} (SELECT SUM(c) // 20 FROM h)", dice.pick(&["<", ">"])),
            4 => "SELECT p, q, c, s, t - (SELECT SUM(t) FROM h) AS t FROM g".into(),
            _ => "SELECT * FROM g".into(),
        };
        let by = dice.pick(&["p", "q", "ROLLUP (p)", "ROLLUP (q)"]);
        let outer = match dice.below(8) {
            0 => format!("SELECT {}, {} FROM r", self.aggregate(), self.aggregate()),
            1 | 2 => {
                let key = if by.contains('p') { "p" } else { "q" };
                format!(
                    "SELECT {key}, GROUPING({key}) AS level, {} AS v FROM r GROUP BY {by}",
                    self.aggregate()
                )
            }
            3 => format!("SELECT p, q, {} AS v FROM r", self.value()),
            4 => "SELECT p, q, s FROM r QUALIFY RANK() OVER (PARTITION BY p ORDER BY c DESC) <= 2".into(),
            _ => format!("SELECT p, q, {} AS v, {} AS w FROM r", self.window(), self.window()),
        };
        format!("WITH g AS ({}), h AS ({other}), r AS ({rows}) {outer}", self.groups())
    }

    /// One level of aggregation as it is written, but two as it is estimated.
    fn over_rows(&self) -> String {
        let dice = self.dice;
        let sets = dice.pick(&["ROLLUP (1, 2)", "CUBE (1, 2)", "GROUPING SETS ((1), (2))"]);
        let both = ["a".to_owned(), "b".to_owned()];
        let (a, ab) = (Scope { dice, aliases: &both[..1] }, Scope { dice, aliases: &both });
        match dice.below(5) {
            0 => self.select(|scope| {
                let (keys, values) = (scope.column(&["kind", "flag"]), scope.column(&["j", "n"]));
                (
                    format!("{keys}, {values}, {}, {}", scope.aggregate(), scope.aggregate()),
                    format!(" GROUP BY {sets}"),
                )
            }),
            1 => self.select(|scope| {
                let counted = scope.column(&["k", "j", "n", "name", "day", "price"]);
                let columns =
                    format!("{}, COUNT(DISTINCT {counted}), {}", scope.group_key(), scope.aggregate());
                (columns, " GROUP BY 1".into())
            }),
            2 => {
                let columns = "id, k, j, name, kind, flag, n, price::DECIMAL(20, 4) AS price, x, day, moment";
                let rows = format!(
                    "SELECT {columns} FROM big a WHERE {} UNION ALL SELECT {columns} FROM mid",
                    a.test()
                );
                format!(
                    "SELECT {}, {}, {} FROM ({rows}) a GROUP BY 1",
                    a.group_key(),
                    a.aggregate(),
                    a.aggregate()
                )
            }
            3 => {
                let (left, right) = (dice.pick(&["big", "mid"]), dice.pick(&["big", "mid", "tiny"]));
                let from = format!("{left} a FULL JOIN {right} b ON {}", equal_keys(dice, "a", "b"));
                self.joins.borrow_mut().push(from.clone());
                format!(
                    "SELECT {}, {}, {} FROM {from} GROUP BY 1",
                    ab.group_key(),
                    ab.aggregate(),
                    ab.aggregate()
                )
            }
            _ => {
                let function = dice.pick(&[
                    "CORR",
                    "COVAR_POP",
                    "COVAR_SAMP",
                    "REGR_SLOPE",
                    "REGR_INTERCEPT",
                    "REGR_R2",
                    "REGR_AVGX",
                ]);
                // Where a column is constant, DuckDB has NaN and we have NULL.
                let having = "HAVING COUNT(x + n) > 100 AND MIN(n + 0 * x) < MAX(n + 0 * x)";
                format!(
                    "SELECT {}, ROUND({function}(x + n, n), 5) FROM big a GROUP BY 1 {having}",
                    a.group_key()
                )
            }
        }
    }

    fn by_key(&self) -> String {
        let keys = self.select(|scope| {
            let (p, q) = (scope.column(&["k", "k", "id", "name"]), scope.column(&["j", "n"]));
            let (q, by) = if self.dice.one_in(2) { (format!("{q} % 3"), "1, 2") } else { ("1".into(), "1") };
            let totals = format!("SUM({}) AS s, {} AS t", scope.exact(), scope.exact_aggregate());
            let having = self.dice.pick(&["", "", " HAVING COUNT(*) > 2"]);
            (format!("{p} AS p, {q} AS q, COUNT(*) AS c, {totals}"), format!(" GROUP BY {by}{having}"))
        });
        let key = self.dice.pick(&["q", "q", "LEAST(c, 5)"]);
        format!("SELECT {key}, {}, {} FROM ({keys}) g GROUP BY 1", self.aggregate(), self.aggregate())
    }

    /// Rows beside the sums of their own keys.
    fn beside_keys(&self) -> String {
        let (dice, aliases) = (self.dice, ["a".to_owned(), "b".to_owned()]);
        let (a, b) = (Scope { dice, aliases: &aliases[..1] }, Scope { dice, aliases: &aliases[1..] });
        let (ours, theirs) = (a.column(&["k", "id"]), b.column(&["k", "id"]));
        let (table, inner) =
            (dice.pick(&["big", "mid"]), format!("{} b WHERE {}", dice.pick(&["big", "mid"]), b.test()));
        let (q, by) = if dice.one_in(3) { ("b.j", "1, 2") } else { ("1", "1") };
        let having = format!("HAVING {} {} 3", b.exact_aggregate(), b.comparison());
        let groups = format!(
            "SELECT {theirs} AS p, {q} AS q, COUNT(*) AS c, SUM({}) AS s, {} AS t FROM {inner} GROUP BY {by} {}",
            b.exact(),
            b.exact_aggregate(),
            dice.pick(&["", &having]),
        );
        let (key, plain) = (a.group_key(), a.aggregate());
        let test = match dice.below(8) {
            0 => format!("{ours} IN (SELECT {theirs} FROM {inner} GROUP BY 1 {having})"),
            1 => format!("NOT EXISTS (SELECT 1 FROM ({groups}) g WHERE p = {ours} AND s > a.n)"),
            2 => {
                let value = dice.pick(&["AVG(b.n)", "SUM(b.price) - 9", "COUNT(*)"]);
                format!("a.n {} (SELECT {value} FROM {inner} AND {theirs} = {ours})", a.comparison())
            }
            _ => {
                let on = format!(
                    "p = {ours}{}",
                    dice.pick(&["", "", " AND c > 1", " AND s > a.n", " AND q = a.j"])
                );
                let from = dice.pick(&[
                    format!("{table} a JOIN ({groups}) g ON {on}"),
                    format!("{table} a LEFT JOIN ({groups}) g ON {on}"),
                    format!("{table} a LEFT JOIN ({groups}) g ON {on} WHERE q = 1"),
                    format!("({groups}) g, {table} a WHERE {on}"),
                ]);
                self.joins.borrow_mut().push(from.clone());
                return format!("SELECT {key}, {plain}, {} FROM {from} GROUP BY 1", self.aggregate());
            }
        };
        format!("SELECT {key}, {plain} FROM {table} a WHERE {test} GROUP BY 1")
    }

    fn compared(&self) -> String {
        let (dice, aliases) = (self.dice, ["a".to_owned()]);
        let (a, table) = (Scope { dice, aliases: &aliases }, dice.pick(&["big", "mid", "tiny"]));
        let (value, key) =
            (dice.pick(&["AVG(n)", "MAX(n) - 9", "COUNT(*) // 99"]), dice.pick(&["j", "kind", "flag", "k"]));
        let (join, test) = match dice.below(4) {
            0 => (String::new(), format!("a.n > (SELECT {value} FROM {table})")),
            1 => (String::new(), format!("a.n > (SELECT {value} FROM {table} s WHERE s.{key} = a.{key})")),
            2 => {
                let keys = format!("SELECT {key} FROM {table} GROUP BY 1 HAVING {value} > 20");
                (String::new(), format!("a.{key} {}IN ({keys})", dice.pick(&["", "NOT "])))
            }
            _ => {
                let groups = format!("SELECT {key} AS g, {value} AS v FROM {table} GROUP BY 1");
                (
                    format!("{}JOIN ({groups}) s ON s.g = a.{key}", dice.pick(&["", "LEFT "])),
                    "a.n > COALESCE(s.v, 0)".into(),
                )
            }
        };
        format!("SELECT {}, {} FROM big a {join} WHERE {test} GROUP BY 1", a.group_key(), a.aggregate())
    }
}
