//! Random projections of the three tables, and random changes for them to follow.

use anyhow::Result;
use ballpark_referee::Oracle;
use itertools::Itertools;

use super::Dice;
use super::data::TABLES;
use crate::harness::Harness;
use crate::projections::until_built;

const COLUMNS: [&str; 11] = ["id", "k", "j", "name", "kind", "flag", "n", "price", "x", "day", "moment"];
/// A column, and the table whose `id` it is most often joined to.
pub const REFERENCES: [(&str, &str); 3] = [("k", "mid"), ("j", "tiny"), ("k", "big")];

pub fn create(harness: &Harness, dice: &Dice) -> Result<()> {
    for table in TABLES {
        // The table has a partner by each reference, and its first partner has some.
        let further = REFERENCES.iter().filter(|_| dice.one_in(2)).map(|reference| (1, reference));
        let joins = REFERENCES.iter().map(|reference| (0, reference)).chain(further).collect_vec();
        let columns = (0..=joins.len()).cartesian_product(COLUMNS).filter(|_| !dice.one_in(30)).collect_vec();
        let option = |option: &str, among: &[&str]| {
            let (source, name) = (dice.pick(&[0, 0, 1, 2]), dice.pick(among));
            columns.contains(&(source, name)).then(|| format!("{option} = {name}{source}"))
        };
        let options = [
            option("shard_key", &["id", "k", "name", "", "", ""]),
            option("cluster_by", &["day", "moment", "n", ""]),
        ];
        let options = options.iter().flatten().join(", ");
        let with = if options.is_empty() { options } else { format!("WITH ({options})") };
        let columns = columns.iter().map(|(source, name)| format!("t{source}.{name} AS {name}{source}"));
        let joins = (1..).zip(joins).map(|(source, (parent, (key, partner)))| {
            format!("LEFT JOIN {partner} t{source} ON t{source}.id = t{parent}.{key}")
        });
        let (columns, joins) = (columns.format(", "), joins.format(" ").to_string());
        println!("projection of {table} {with}: {joins}");
        let sql = format!("CREATE PROJECTION of_{table} {with} AS SELECT {columns} FROM {table} t0 {joins}");
        harness.client().answer(&sql)?;
    }
    until_built(harness)
}

pub fn deal(harness: &Harness) -> Result<()> {
    let deal =
        |table| format!("CREATE PROJECTION dealt_{table} WITH (dealt = true) AS SELECT * FROM {table}");
    TABLES.into_iter().try_for_each(|table| harness.client().answer(&deal(table)).map(drop))
}

/// Mostly a load, whose new ids are the partners that some rows have lacked.
pub fn change(harness: &Harness, dice: &Dice) -> Result<()> {
    let (table, step) = (dice.pick(&TABLES), dice.pick(&[7, 50, 1000]));
    if dice.one_in(4) {
        let verb = dice.pick(&[format!("DELETE FROM {table}"), format!("UPDATE {table} SET n = n + 1")]);
        let sql = format!("{verb} WHERE id % {step} = 3");
        println!("{sql}");
        harness.client().answer(&sql)?;
        harness.duckdb.execute(&sql)?;
    } else {
        let id = format!("cast_to_type(id // {step} + (SELECT MAX(id) + 1 FROM {table}), id)");
        println!("one row in {step} of {table} is loaded again, with a new id");
        harness.load(
            table,
            &format!("SELECT * REPLACE ({id} AS id) FROM {table} WHERE id % {step} = 0"),
            "",
        )?;
    }
    until_built(harness)
}
