//! Random expressions over the tables in scope. They keep clear of what SQL leaves open, such as the order
//! in which doubles are added, so that any difference from DuckDB is a bug.

use super::{Dice, Theme};

pub struct Scope<'a> {
    pub dice: &'a Dice,
    pub aliases: &'a [String],
}

impl Scope<'_> {
    pub fn column(&self, names: &[&str]) -> String {
        format!("{}.{}", self.dice.pick(self.aliases), self.dice.pick(names))
    }

    fn date(&self) -> String {
        format!("DATE '2026-0{}-{:02}'", 1 + self.dice.below(7), 1 + self.dice.below(28))
    }

    /// An integer or a decimal.
    pub fn exact(&self) -> String {
        let term = || self.column(&["n", "price", "price", "j"]);
        match self.dice.below(12) {
            0 => format!("({} {} {})", term(), self.dice.pick(&["+", "-"]), term()),
            1 => format!("({} * {})", self.column(&["n"]), term()),
            2 => format!("({} - {} * (1 + {} * 0.01))", term(), self.column(&["price"]), self.column(&["n"])),
            3 => format!("COALESCE({}, {})", term(), self.dice.pick(&["0", "1.5", &term()])),
            4 => format!("NULLIF({}, {})", self.column(&["n", "j"]), self.dice.below(3)),
            5 => format!(
                "CASE WHEN {} THEN {} ELSE {} END",
                self.test(),
                term(),
                self.dice.pick(&["0", &term()])
            ),
            6 => format!("CASE WHEN {} THEN {} END", self.test(), self.dice.pick(&["1", &term()])),
            7 => format!("{}({})", self.dice.pick(&["abs", "-"]), term()),
            _ => term(),
        }
    }

    fn number(&self) -> String {
        match self.dice.below(10) {
            0 | 1 => self.column(&["x"]),
            2 => format!(
                "({} {} {})",
                self.column(&["x"]),
                self.dice.pick(&["+", "*"]),
                self.column(&["x", "n"])
            ),
            3 => format!("abs({} / NULLIF({}, 0))", self.exact(), self.column(&["n", "x"])),
            _ => self.exact(),
        }
    }

    /// A stored text, or one that is computed from one column.
    fn text(&self) -> String {
        let stored = self.column(&["name", "name", "kind"]);
        match self.dice.below(8) {
            0 => format!("right({stored}, {})", 1 + self.dice.below(2)),
            1 => format!("{}({stored}, '')", self.dice.pick(&["COALESCE", "NULLIF"])),
            2 => format!("CAST({} AS VARCHAR)", self.column(&["k", "j", "n", "flag", "day"])),
            _ => stored,
        }
    }

    pub fn comparison(&self) -> &'static str {
        self.dice.pick(&["<", "<=", ">", ">=", "<>"])
    }

    pub fn test(&self) -> String {
        let (dice, versus) = (self.dice, self.comparison());
        let not = dice.pick(&["", "", "NOT "]);
        match dice.below(17) {
            _ if dice.theme == Theme::Texts && dice.one_in(2) => {
                let test = dice.pick(&["LIKE '%1'", "LIKE '%2%'", "IS NULL", "IS DISTINCT FROM ''"]);
                format!("{not}({} {test})", self.text())
            }
            0 | 1 => format!("{} {versus} {}", self.column(&["day", "moment"]), self.date()),
            2 => format!(
                "{} {not}BETWEEN {} AND {}",
                self.column(&["day", "moment"]),
                self.date(),
                self.date()
            ),
            3 => format!(
                "{} {versus} {}",
                self.column(&["n", "price", "x", "id"]),
                dice.pick(&["0", "19.99", "50"])
            ),
            4 => format!("{} = {}", self.column(&["id", "k", "j", "n"]), dice.below(30)),
            5 => format!(
                "{} {not}IN (0, 2, {})",
                self.column(&["k", "j", "n"]),
                dice.pick(&["7", "150", "NULL"])
            ),
            6 => format!(
                "{} {} '{}'",
                self.column(&["kind"]),
                dice.pick(&["=", versus]),
                dice.pick(&["red", ""])
            ),
            7 => {
                format!("{} {not}LIKE '{}'", self.column(&["name", "kind"]), dice.pick(&["%1", "%e%", "n_"]))
            }
            8 => format!("{} IS {not}NULL", self.column(&["k", "id", "price", "kind", "moment"])),
            9 => format!("{not}{}", self.column(&["flag"])),
            10 => format!("{} {versus} {}", self.column(&["n", "price"]), self.column(&["n", "price", "x"])),
            11 => format!("{} {versus} {}", self.column(&["moment", "day"]), self.column(&["moment", "day"])),
            12 => format!("EXTRACT(month FROM {}) {versus} 3", self.column(&["day", "moment"])),
            13 => format!("{} >= {} - INTERVAL '40 days'", self.column(&["moment"]), self.date()),
            14 => {
                let (value, other) = (self.column(&["j", "n"]), self.column(&["j", "n"]));
                let among = || {
                    let list =
                        dice.pick(&["0, 1, 2, 3", "4, 5", "1, NULL", &format!("1, {other}")]).to_owned();
                    format!("{value} {}IN ({list})", dice.pick(&["", "NOT "]))
                };
                format!("{not}({} {} {})", among(), dice.pick(&["AND", "OR"]), among())
            }
            _ => format!("{not}({} {} {})", self.test(), dice.pick(&["AND", "OR", "OR"]), self.test()),
        }
    }

    pub fn group_key(&self) -> String {
        let (dice, time) = (self.dice, self.column(&["day", "moment"]));
        match dice.below(12) {
            _ if dice.theme == Theme::Texts && !dice.one_in(3) => self.text(),
            0 => format!("CAST(date_trunc('{}', {time}) AS DATE)", dice.pick(&["week", "month", "quarter"])),
            1 => format!("EXTRACT({} FROM {time})", dice.pick(&["year", "month", "dow"])),
            2 => format!("{} % {}", self.column(&["k", "n", "id"]), dice.pick(&[2, 7, 100])),
            3 => format!("CASE WHEN {} THEN 'yes' ELSE 'no' END", self.test()),
            4 => format!("COALESCE(upper({}), 'none')", self.column(&["kind"])),
            5 if dice.one_in(2) => self.column(&["k", "name", "day", "x"]),
            _ => self.column(&["kind", "kind", "flag", "j", "n"]),
        }
    }

    fn filter(&self) -> String {
        if self.dice.one_in(6) { format!(" FILTER (WHERE {})", self.test()) } else { String::new() }
    }

    /// An aggregate that both engines compute to the last digit, so that it can pick and order groups.
    pub fn exact_aggregate(&self) -> String {
        let call = match self.dice.below(4) {
            0 => "COUNT(*)".into(),
            1 => format!("COUNT({})", self.column(&["k", "id", "price", "kind"])),
            _ => format!("SUM({})", self.exact()),
        };
        call + &self.filter()
    }

    pub fn aggregate(&self) -> String {
        let (dice, plain) = (self.dice, self.column(&["n", "price", "x"]));
        match dice.below(24) {
            0..4 => format!("{}({}){}", dice.pick(&["AVG", "AVG", "SUM"]), self.number(), self.filter()),
            4 | 5 => format!("{} / NULLIF({}, 0)", self.exact_aggregate(), self.exact_aggregate()),
            6 => format!("2 * {} - {}", self.exact_aggregate(), self.exact_aggregate()),
            7 => format!("COALESCE({}, 0)", self.exact_aggregate()),
            8 | 9 => format!("{}({plain})", dice.pick(&["VAR_SAMP", "VAR_POP", "STDDEV", "STDDEV_POP"])),
            10 => format!("{}({}){}", dice.pick(&["MIN", "MAX"]), self.number(), self.filter()),
            11 => {
                format!("{}({})", dice.pick(&["MIN", "MAX"]), self.column(&["day", "moment", "name", "id"]))
            }
            12 => {
                let value = self.column(&["k", "k", "id", "name", "price", "day", "moment"]);
                format!("COUNT(DISTINCT {value}){}", self.filter())
            }
            13 if dice.one_in(2) => format!("MEDIAN({plain})"),
            13 => format!("percentile_cont({}) WITHIN GROUP (ORDER BY {plain})", dice.pick(&[0.25, 0.9])),
            // Percentiles of one value share their state.
            14 => {
                let (kind, order, filter) =
                    (dice.pick(&["cont", "disc"]), dice.pick(&["", " DESC"]), self.filter());
                let at = |fraction| {
                    format!("percentile_{kind}({fraction}) WITHIN GROUP (ORDER BY {plain}{order}){filter}")
                };
                format!("abs({}) + 2 * abs({})", at(0.25), at(0.75))
            }
            _ => self.exact_aggregate(),
        }
    }
}
