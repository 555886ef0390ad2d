//! Random queries that are built of steps, any on any other: windows, limits, unions, joins, groups, and CTEs that are used twice.
//!
//! Every step gives the same six columns, so a name says little of where a value came from. Whatever orders rows ends in all
//! six, so rows that tie are alike, and there is one right answer.

use itertools::Itertools;

use super::Dice;
use super::data::TABLES;

const COLUMNS: [&str; 6] = ["id", "k", "n", "price", "x", "kind"];
const INTEGERS: [&str; 3] = ["id", "k", "n"];

pub fn draw(dice: &Dice) -> String {
    let maker = Maker { dice };
    let (depth, limit) = (dice.pick(&[0, 1, 1, 2, 2, 3]), dice.pick(&["1", "5", "40", "7 OFFSET 3"]));
    match dice.below(8) {
        0 | 1 => {
            // The last keeps it on the exact-only path, which these queries are for.
            let totals = "COUNT(*), SUM(id), SUM(k), SUM(n), SUM(price), SUM(x), COUNT(DISTINCT kind), MAX(kind), \
                          BOOL_OR(k > 5)";
            format!("SELECT {totals} FROM {}{}", maker.table(depth + 1), maker.filter(""))
        }
        2 | 3 => {
            // The windows and the last sort begin alike, which tempts a planner to let one sort serve them all.
            let first = dice.pick(&["k", "n", "kind"]);
            let (from, order) = (maker.table(depth.min(1)), maker.order(&[first]));
            let ranked =
                dice.one_in(2).then(|| format!("RANK() OVER (PARTITION BY {first} ORDER BY {order})"));
            let windows = ranked.into_iter().chain((0..1 + dice.below(2)).map(|_| maker.window(first)));
            let windows = windows.enumerate().map(|(at, window)| format!("{window} AS w{at}")).join(", ");
            format!("SELECT *, {windows} FROM {from} ORDER BY {order} LIMIT {limit}")
        }
        _ => {
            let (from, filter) = (maker.table(depth + 1), maker.filter(""));
            format!("SELECT * FROM {from}{filter} ORDER BY {} LIMIT {limit}", maker.any_order())
        }
    }
}

struct Maker<'a> {
    dice: &'a Dice,
}

impl Maker<'_> {
    /// An item of a FROM, which half the time has no alias.
    fn table(&self, depth: usize) -> String {
        format!("({}){}", self.select(depth), self.dice.pick(&["", " t"]))
    }

    fn select(&self, depth: usize) -> String {
        let (dice, all) = (self.dice, COLUMNS.join(", "));
        let Some(below) = depth.checked_sub(1) else {
            let sparse = dice.pick(&["", "", " WHERE id % 7 < 2", " WHERE id % 400 < 3", " WHERE id < 900"]);
            return format!("SELECT {all} FROM {}{sparse}", dice.pick(&TABLES));
        };
        match dice.below(16) {
            0 => format!("SELECT * FROM {} WHERE {}", self.table(below), self.test("")),
            1 => format!("SELECT {} FROM {}{}", self.computed(), self.table(below), self.filter("")),
            2 => {
                let computed = self.computed();
                format!("SELECT {computed} FROM (SELECT {computed} FROM {})", self.table(below))
            }
            3 | 4 => {
                let first = dice.pick(&["k", "n", "kind"]);
                let window = |name: &str| match INTEGERS.contains(&name) && dice.one_in(2) {
                    true => format!("{} AS {name}_new", self.window(first)),
                    false => format!("{name} AS {name}_new"),
                };
                let (windows, names) = (COLUMNS.map(window), COLUMNS.map(|it| format!("{it}_new AS {it}")));
                format!(
                    "SELECT {} FROM (SELECT {} FROM {})",
                    names.join(", "),
                    windows.join(", "),
                    self.table(below)
                )
            }
            5 => {
                let limit =
                    dice.pick(&["LIMIT 3", "LIMIT 500", "LIMIT 60000", "LIMIT 50 OFFSET 20", "OFFSET 20"]);
                format!("SELECT * FROM {} ORDER BY {} {limit}", self.table(below), self.any_order())
            }
            6 | 7 => self.grouped(&self.table(below)),
            8..11 => {
                let branch =
                    |at| if at == 0 && dice.one_in(2) { self.joined(below) } else { self.branch(below) };
                let union = dice.pick(&[" UNION ALL ", " UNION ALL ", " UNION ALL ", " UNION "]);
                (0..dice.pick(&[2, 3, 3])).map(branch).join(union)
            }
            11 | 12 => self.joined(below),
            13 => format!("SELECT * FROM ({}) a WHERE {}", self.select(below), self.among(&self.select(0))),
            _ => self.twice(below),
        }
    }

    /// Of a union, perhaps with wider or narrower types than its neighbours.
    fn branch(&self, depth: usize) -> String {
        let columns = self.dice.pick(&[
            "id, k, n, price, x, kind",
            "id, k, n, price, x, kind",
            "k, id, n, price, x, kind",
            "id::BIGINT AS id, k::BIGINT AS k, n::BIGINT AS n, price::DECIMAL(24, 4) AS price, x, kind",
            "id, k, n, n AS price, n AS x, kind",
            "id, 1 AS k, NULL::INTEGER AS n, 2.5 AS price, x, 'red' AS kind",
        ]);
        let filter = if self.dice.one_in(12) { " WHERE false".into() } else { self.filter("") };
        format!("SELECT {columns} FROM {}{filter}", self.table(depth.saturating_sub(self.dice.below(2))))
    }

    fn computed(&self) -> &'static str {
        self.dice.pick(&[
            "id, k, n * 2 % 1000 AS n, price, x * 2 AS x, kind",
            "id, n AS k, k AS n, price, x, kind",
            "id + 1 AS id, k % 50 AS k, n, -price AS price, x, upper(kind) AS kind",
            "id, COALESCE(k, 0) AS k, 7 AS n, price, x, 'red' AS kind",
            "id, k, CASE WHEN n <> 0 THEN 100 % n END AS n, price, x, COALESCE(kind, 'none') AS kind",
        ])
    }

    fn grouped(&self, from: &str) -> String {
        let keys = self.dice.pick(&["k, kind", "k, kind", "ROLLUP (k, kind)", "GROUPING SETS ((k), (kind))"]);
        let count = self.dice.pick(&["COUNT(*)", "COUNT(DISTINCT n)", "COUNT(DISTINCT kind || n)", "MAX(n)"]);
        let totals = "SUM(price)::DECIMAL(24, 4) AS price, SUM(x) AS x";
        match self.dice.below(5) {
            0 => format!("SELECT DISTINCT k % 9 AS id, k, n, 1.5 AS price, 0e0 AS x, kind FROM {from}"),
            1 => format!("SELECT MIN(id) AS id, 1 AS k, {count} AS n, {totals}, 'red' AS kind FROM {from}"),
            _ => format!("SELECT MIN(id) AS id, k, {count} AS n, {totals}, kind FROM {from} GROUP BY {keys}"),
        }
    }

    /// No row has more than one partner, so that no join grows.
    fn joined(&self, depth: usize) -> String {
        let partners = match self.dice.below(3) {
            0 => self.one_for_each_id(&self.table(depth)),
            _ => self.dice.pick(&TABLES).into(),
        };
        self.join(&format!("({})", self.select(depth)), &partners)
    }

    fn one_for_each_id(&self, from: &str) -> String {
        let totals = "MIN(id) AS k, COUNT(*) AS n, MAX(price) AS price, SUM(x) AS x, MIN(kind) AS kind";
        format!("(SELECT k AS id, {totals} FROM {from} GROUP BY k)")
    }

    fn join(&self, rows: &str, partners: &str) -> String {
        let (dice, side) = (self.dice, || self.dice.pick(&["a.", "b."]));
        let columns = COLUMNS.map(|name| format!("{}{name}", side())).join(", ");
        let kind = dice.pick(&["", "", "LEFT ", "LEFT ", "RIGHT ", "FULL "]);
        let further = if dice.one_in(3) { format!(" AND {}", self.test(side())) } else { String::new() };
        let filter = match dice.below(6) {
            0 => {
                let both = || format!("{} AND {}", self.test("a."), self.test("b."));
                format!(" WHERE ({}) OR ({})", both(), both())
            }
            _ => self.filter(side()),
        };
        let key = dice.pick(&INTEGERS);
        format!("SELECT {columns} FROM {rows} a {kind}JOIN {partners} b ON b.id = a.{key}{further}{filter}")
    }

    fn among(&self, rows: &str) -> String {
        let (dice, not) = (self.dice, self.dice.pick(&["", "NOT "]));
        let (ours, theirs, test) = (dice.pick(&INTEGERS), dice.pick(&INTEGERS), self.test("b."));
        let condition = match dice.below(4) {
            0 => format!("a.{ours} {not}IN (SELECT b.{theirs} FROM ({rows}) b WHERE {test})"),
            1 => format!("{not}EXISTS (SELECT 1 FROM ({rows}) b WHERE b.{theirs} = a.{ours} AND {test})"),
            2 => format!(
                "a.n >= (SELECT {} FROM ({rows}) b WHERE b.k = a.k)",
                dice.pick(&["MAX(b.n)", "COUNT(*)"])
            ),
            _ => format!("a.{ours} < (SELECT MAX(b.{theirs}) FROM ({rows}) b WHERE {test})"),
        };
        match dice.below(4) {
            0 => format!("{} {} {condition}", self.test("a."), dice.pick(&["AND", "OR"])),
            _ => condition,
        }
    }

    fn twice(&self, depth: usize) -> String {
        let (name, rows) = (format!("c{depth}"), self.select(depth.max(usize::from(self.dice.one_in(2)))));
        let uses = match self.dice.below(3) {
            0 => format!(
                "SELECT * FROM {name}{} UNION ALL SELECT * FROM {name}{}",
                self.filter(""),
                self.filter("")
            ),
            1 => self.join(&name, &self.one_for_each_id(&name)),
            _ => format!("SELECT * FROM {name} a WHERE {}", self.among(&format!("SELECT * FROM {name}"))),
        };
        format!("SELECT * FROM (WITH {name} AS ({rows}) {uses})")
    }

    /// An integer, from a window that mostly begins with the column `first`.
    fn window(&self, first: &str) -> String {
        let (dice, second) = (self.dice, self.dice.pick(&COLUMNS));
        let partition = dice.pick(&[vec![], vec![first], vec![first], vec![first, second], vec![second]]);
        let by = super::query::clause(
            "PARTITION BY ",
            &partition.iter().map(|it| it.to_string()).collect_vec(),
            ", ",
        );
        match dice.below(8) {
            0 | 1 => format!("COUNT(*) OVER ({})", if dice.one_in(2) { "" } else { &by }),
            2 => format!("{} OVER ({by} ORDER BY {first})", dice.pick(&["COUNT(*)", "RANK()", "MAX(id)"])),
            3 => {
                format!("{}() OVER ({by} ORDER BY {})", dice.pick(&["RANK", "DENSE_RANK"]), self.key(second))
            }
            4 => format!("COUNT(n) OVER ({by} ORDER BY {})", self.order(&[first])),
            5 => format!("MIN(n) OVER ({by})"),
            _ => format!("RANK() OVER ({by} ORDER BY {})", self.order(&[first, second])),
        }
    }

    fn key(&self, column: &str) -> String {
        format!("{column}{}", self.dice.pick(&["", "", "", " DESC", " NULLS FIRST"]))
    }

    fn order(&self, first: &[&str]) -> String {
        let rest = COLUMNS.iter().filter(|it| !first.contains(it)).map(|it| it.to_string());
        first.iter().unique().map(|it| self.key(it)).chain(rest).join(", ")
    }

    fn any_order(&self) -> String {
        self.order(&[self.dice.pick(&COLUMNS), self.dice.pick(&COLUMNS)])
    }

    fn filter(&self, of: &str) -> String {
        if self.dice.one_in(2) { format!(" WHERE {}", self.test(of)) } else { String::new() }
    }

    /// `of` is an alias and its dot, or nothing.
    fn test(&self, of: &str) -> String {
        if !self.dice.one_in(5) {
            return self.plain_test(of);
        }
        let (not, joint) = (self.dice.pick(&["", "NOT "]), self.dice.pick(&["AND", "OR", "OR"]));
        format!("{not}({} {joint} {})", self.plain_test(of), self.test(of))
    }

    fn plain_test(&self, of: &str) -> String {
        let (dice, not) = (self.dice, self.dice.pick(&["", "NOT "]));
        let (integer, versus) =
            (format!("{of}{}", dice.pick(&INTEGERS)), dice.pick(&["<", "<=", ">", ">=", "<>"]));
        let constant = dice.pick(&["0", "1", "7", "2.5", "40", "3000000000"]);
        let list = || dice.pick(&["(1, 2)", "(0, 3, 4, 7)", "(1, NULL)"]);
        match dice.below(9) {
            0 | 1 => {
                format!("{of}kind {} '{}'", dice.pick(&["=", "=", versus]), dice.pick(&["red", "green"]))
            }
            2 => format!("{integer} {versus} {constant}"),
            3 => format!("{constant} {versus} {of}{}", dice.pick(&["n", "price", "x"])),
            4 => format!("{of}{} IS {not}NULL", dice.pick(&COLUMNS)),
            5 => format!(
                "({not}{integer} IN {} {} NOT {integer} IN {})",
                list(),
                dice.pick(&["AND", "OR"]),
                list()
            ),
            6 => format!("({integer} >= {constant} AND {constant} {versus} {integer})"),
            7 => format!("CASE WHEN {integer} <> 0 THEN 100 % {integer} = 0 END"),
            _ => format!("{of}price {not}BETWEEN {constant} AND 50"),
        }
    }
}
