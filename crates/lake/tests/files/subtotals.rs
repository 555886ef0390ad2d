//! Random reports give their rows without their subtotals, and random data with missing keys loads whole.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::prelude::*;

use super::load;

/// In cents.
const AMOUNTS: [fn(&mut StdRng) -> i64; 8] = [
    |random| 100 * random.random_range(1..1000),
    |random| random.random_range(1..100_000),
    |random| random.random_range(-50_000..50_000),
    |random| (100.0 / random.random_range(1e-4..1.0)) as i64,
    |random| 100 * random.random_range(1..100),
    |random| 100 * random.random_range(0..6),
    |random| 5000 * random.random_range(1..6),
    |random| *[500, 999, 1000, 1499, 1999, 2999, 4999].choose(random).unwrap() * random.random_range(1..3),
];

fn rows_of(file: &str, flags: &[&str]) -> Result<usize, String> {
    load(&[("f.csv", file.as_bytes())], flags, None).map(|(rows, _)| rows.num_rows()).map_err(|it| it.message)
}

fn spelled(cents: i64) -> String {
    (cents as f64 / 100.0).to_string()
}

/// With the number of its rows of data.
fn report(random: &mut StdRng) -> (String, usize) {
    let (keys, amount) = (random.random_range(2..4), AMOUNTS[..5].choose(random).unwrap());
    let (is_cube, has_averages, are_numbers) = (random.random_bool(0.2), random.random(), random.random());
    let (order, missing) = (random.random_range(0..3), *["", "NULL", "\\N", "All"].choose(random).unwrap());
    let mut leaves = vec![Vec::new()];
    for level in 0..keys {
        let least = if level == 0 { 3 } else { 1 };
        let mut widen = |(nth, path): (usize, Vec<i32>)| {
            let count = random.random_range(least.max(if nth < 2 { 2 } else { 1 })..5);
            (1..=count).map(|key| [&path[..], &[key]].concat()).collect_vec()
        };
        leaves = leaves.into_iter().enumerate().flat_map(&mut widen).collect();
    }
    let (none, mut groups) = (if order == 0 { 0 } else { 99 }, BTreeMap::<_, Vec<_>>::new());
    for leaf in &leaves {
        let cents = amount(random);
        for kept in (0..1u32 << keys).filter(|kept| is_cube || (kept + 1).is_power_of_two()) {
            let name = (0..keys).map(|key| if kept >> key & 1 == 1 { leaf[key] } else { none });
            groups.entry(name.collect_vec()).or_default().push(cents);
        }
    }
    let line = |(name, amounts): (Vec<i32>, Vec<i64>)| {
        let key = |&key: &i32| match are_numbers {
            _ if key == none => missing.into(),
            true => key.to_string(),
            false => format!("key{key}"),
        };
        let sum = amounts.iter().sum::<i64>();
        let last = if has_averages { spelled(sum / amounts.len() as i64) } else { "kg".into() };
        format!("{},{},{last}\n", name.iter().map(key).join(","), spelled(sum))
    };
    let mut lines = groups.into_iter().map(line).collect_vec();
    if order == 2 {
        lines.shuffle(random);
    }
    (format!("{},amount,last\n{}", ["a", "b", "c"][..keys].join(","), lines.concat()), leaves.len())
}

fn data(random: &mut StdRng) -> String {
    let (count, missing) = (*[5, 8, 15, 40, 300].choose(random).unwrap(), random.random_range(0.02..0.5));
    let amounts = (0..random.random_range(1..4)).map(|_| AMOUNTS.choose(random).unwrap()).collect_vec();
    let (regions, first) = (random.random_range(1..count), random.random_range(0..4));
    let mut lines = (1..=count)
        .map(|id| {
            let lead = [id, random.random_range(0..regions), id * regions / count][first % 3];
            let name =
                if random.random_bool(missing) { "" } else { ["Ann", "Bob", "Cy"].choose(random).unwrap() };
            let amounts = amounts.iter().map(|it| spelled(it(random))).join(",");
            if first == 3 {
                format!("{name},{lead},{amounts}\n")
            } else {
                format!("{lead},{name},{amounts}\n")
            }
        })
        .collect_vec();
    lines.insert(0, format!("a,b,{}\n", ["x", "y", "z"][..amounts.len()].join(",")));
    lines.concat()
}

#[test]
fn a_report_is_refused_until_its_subtotals_are_left_out() {
    let mut random = StdRng::seed_from_u64(1);
    let is_wrong = |(file, rows): &(String, usize)| {
        !rows_of(file, &[]).is_err_and(|it| it.contains("--totals skip"))
            || rows_of(file, &["--totals", "skip"]) != Ok(*rows)
    };
    let wrong = (0..300).map(|_| report(&mut random)).filter(is_wrong).map(|it| it.0).collect_vec();
    assert!(
        wrong.is_empty(),
        "{} files:\n{}",
        wrong.len(),
        wrong.iter().sorted_by_key(|it| it.len()).take(5).join("\n")
    );
}

#[test]
fn data_with_missing_keys_loads_whole() {
    let mut random = StdRng::seed_from_u64(1);
    let is_wrong = |file: &String| {
        [&[][..], &["--totals", "skip"]]
            .iter()
            .any(|flags| rows_of(file, flags) != Ok(file.lines().count() - 1))
    };
    let wrong = (0..500).map(|_| data(&mut random)).filter(is_wrong).collect_vec();
    assert!(wrong.is_empty(), "{} files, such as:\n{}", wrong.len(), wrong[0]);
}
