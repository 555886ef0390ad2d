//! The shape of a random query: up to four tables, joined in every way that runs online, then grouped,
//! and perhaps picked from and ordered.

use std::slice;

use super::data::TABLES;
use super::expression::Scope;
use super::projections::REFERENCES;
use super::{Dice, partners};

pub struct Query {
    pub sql: String,
    /// A FROM clause for each join, with nothing filtered, whose size bounds what the query can cost.
    pub joins: Vec<String>,
}

#[derive(Default)]
pub struct Sources {
    pub with: Vec<String>,
    pub from: String,
    pub conditions: Vec<String>,
    /// The tables whose columns can be used.
    pub aliases: Vec<String>,
    unfiltered: String,
    pub joins: Vec<String>,
}

pub fn draw(dice: &Dice) -> Query {
    let Sources { with, from, mut conditions, aliases, joins, .. } = Sources::draw(dice, 3);
    let scope = Scope { dice, aliases: &aliases };
    conditions.extend((0..dice.below(3)).map(|_| scope.test()));
    let keys: Vec<_> = (0..dice.pick(&[0, 1, 1, 1, 2])).map(|_| scope.group_key()).collect();
    let mut columns = keys.clone();
    columns.extend((0..1 + dice.below(3)).map(|_| scope.aggregate()));

    let places = || (1..=keys.len()).map(|place| place.to_string());
    let mut tail = clause(" GROUP BY ", &places().collect::<Vec<_>>(), ", ");
    if dice.one_in(6) {
        tail += &format!(
            " HAVING {} {} {}",
            scope.exact_aggregate(),
            scope.comparison(),
            dice.pick(&[1, 40, 5000])
        );
    }
    if !keys.is_empty() && dice.one_in(3) {
        // Ending in every key leaves no ties, so there is one right order.
        let leading = dice.one_in(2).then(|| scope.exact_aggregate());
        let direction =
            |by| format!("{by} {} NULLS {}", dice.pick(&["ASC", "DESC"]), dice.pick(&["FIRST", "LAST"]));
        tail += &clause(
            " ORDER BY ",
            &leading.into_iter().chain(places()).map(direction).collect::<Vec<_>>(),
            ", ",
        );
        tail += dice.pick(&["", " LIMIT 1", " LIMIT 10", " LIMIT 5 OFFSET 2"]);
    }
    let columns: Vec<_> = columns.iter().enumerate().map(|(i, column)| format!("{column} AS c{i}")).collect();
    let (with, filter) = (clause("WITH ", &with, ", "), clause(" WHERE ", &conditions, " AND "));
    Query { sql: format!("{with} SELECT {} FROM {from}{filter}{tail}", columns.join(", ")), joins }
}

pub fn clause(keyword: &str, items: &[String], between: &str) -> String {
    if items.is_empty() { String::new() } else { format!("{keyword}{}", items.join(between)) }
}

impl Sources {
    pub fn draw(dice: &Dice, most_joins: usize) -> Self {
        let mut sources = Self::new(dice);
        let commas = dice.one_in(6);
        for alias in ["b", "c", "d"].into_iter().take(dice.pick(&[0, 1, 1, 1, 1, 2, 2, 3]).min(most_joins)) {
            sources.join(dice, alias, commas);
        }
        sources
    }

    fn new(dice: &Dice) -> Self {
        let table = dice.pick(&["big", "big", "big", "mid", "mid", "tiny"]);
        let mut sources =
            Self { aliases: vec!["a".into()], unfiltered: format!("{table} a"), ..Self::default() };
        sources.from = sources.reference(dice, table, "a");
        sources
    }

    /// The table itself, or some of its rows by way of a subquery or a CTE.
    fn reference(&mut self, dice: &Dice, table: &str, alias: &str) -> String {
        let some_rows =
            format!("SELECT * FROM {table} WHERE {}", Scope { dice, aliases: &[table.into()] }.test());
        match dice.below(10) {
            0 => format!("({some_rows}) {alias}"),
            1 => {
                self.with.push(format!("some_{alias} AS ({some_rows})"));
                format!("some_{alias} {alias}")
            }
            2 => {
                let computed = "COALESCE(n, 3) AS n, UPPER(kind) AS kind, flag IS NULL AS flag";
                let keys = if dice.has_partners() { format!(", {}", partners::KEYS) } else { String::new() };
                format!(
                    "(SELECT id, k, j, name, {computed}, price, x, day, moment{keys} FROM {table}) {alias}"
                )
            }
            _ => format!("{table} {alias}"),
        }
    }

    fn join(&mut self, dice: &Dice, alias: &str, commas: bool) {
        let (table, partner, new) = (dice.pick(&TABLES), dice.pick(&self.aliases), alias.to_owned());
        let (table, keys) = match (dice.is_projected() && !dice.one_in(4)).then(|| dice.pick(&REFERENCES)) {
            Some((key, table)) => (table, format!("{partner}.{key} = {alias}.id")),
            None if dice.has_partners() && !dice.one_in(5) => partners::reference(dice, &partner, alias),
            None => (table, equal_keys(dice, &partner, alias)),
        };
        let joined = format!("{} LEFT JOIN {table} {alias} ON {keys}", self.unfiltered);
        self.joins.push(joined.clone());
        let source = self.reference(dice, table, alias);
        let own = Scope { dice, aliases: slice::from_ref(&new) };
        let on = match dice.below(8) {
            0 => format!("{keys} AND {}", own.test()),
            1 => format!(
                "{keys} AND {partner}.{0} {1} {alias}.{0}",
                dice.pick(&["price", "moment"]),
                own.comparison()
            ),
            2 => format!("{keys} AND {}", Scope { dice, aliases: &[partner.clone(), new.clone()] }.test()),
            _ => keys,
        };
        let not = dice.pick(&["", "NOT "]);
        match dice.below(10) {
            0 => return self.conditions.push(format!("{not}EXISTS (SELECT 1 FROM {source} WHERE {on})")),
            1 => {
                let (ours, theirs) = (dice.pick(&["k", "j", "id"]), dice.pick(&["k", "id"]));
                let (distinct, test) = (dice.pick(&["", "DISTINCT "]), own.test());
                let subquery = format!("SELECT {distinct}{alias}.{theirs} FROM {source} WHERE {test}");
                if !commas && dice.one_in(4) {
                    let keys = format!("(SELECT DISTINCT * FROM ({subquery}) s) {alias}");
                    return self.from += &format!(" JOIN {keys} ON {partner}.{ours} = {alias}.{theirs}");
                }
                return self.conditions.push(format!("{partner}.{ours} {not}IN ({subquery})"));
            }
            _ if commas => {
                self.from += &format!(", {source}");
                self.conditions.push(on);
            }
            2..5 => self.from += &format!(" LEFT JOIN {source} ON {on}"),
            _ => self.from += &format!(" JOIN {source} ON {on}"),
        }
        self.aliases.push(new);
        self.unfiltered = joined;
    }
}

pub fn equal_keys(dice: &Dice, a: &str, b: &str) -> String {
    match dice.below(18) {
        0..3 => format!("{a}.k = {b}.id"),
        3..7 => format!("{a}.k = {b}.k"),
        7 => format!("{b}.k = {a}.id"),
        8 => format!("{a}.id = {b}.id"),
        9 => format!("{a}.j = {b}.{}", dice.pick(&["id", "id", "j"])),
        10 => format!("{a}.name = {b}.name"),
        11 | 12 => format!("{a}.k = {b}.k AND {a}.{0} = {b}.{0}", dice.pick(&["j", "kind", "day", "flag"])),
        13 => format!("{a}.j = {b}.j AND CAST({a}.moment AS DATE) = {b}.day"),
        14 => format!("{a}.k + 1 = {b}.id"),
        15 => {
            format!("{a}.{0} IS NOT DISTINCT FROM {b}.{1}", dice.pick(&["k", "j"]), dice.pick(&["k", "id"]))
        }
        16 => format!(
            "({a}.{0} = {b}.{0} OR {a}.{0} IS NULL AND {b}.{0} IS NULL) AND {a}.k = {b}.k",
            dice.pick(&["j", "kind", "day"])
        ),
        _ => format!("{a}.id % 1000 = {b}.k"),
    }
}
