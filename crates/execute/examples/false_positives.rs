//! Measures key filters at sizes that one machine could not load as a table: `false_positives KEYS...`.
//!
//! The keys are cut into ranges as coarsely as a shuffled join ever cuts them, and each range's filter is made and asked in turn.

use ballpark_execute::shuffle::{KeyFilter, Routing};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STRANGERS: u64 = 10_000_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for keys in std::env::args().skip(1) {
        let keys: u64 = keys.parse()?;
        let ranges = Routing::ranges_for(keys, 1);
        let asked = STRANGERS / ranges;
        let (mut passed, mut bytes) = (0, 0);
        for _ in 0..ranges {
            let held: Vec<u32> = (0..keys / ranges).map(|_| random.random()).collect();
            let filter = KeyFilter::of(held.clone());
            assert!(held.iter().all(|&key| filter.may_hold(key)), "a key was lost");
            passed += (0..asked).filter(|_| filter.may_hold(random.random())).count();
            bytes += postcard::to_stdvec(&filter)?.len();
        }
        println!("{keys} {ranges} {} {bytes}", passed as f64 / (asked * ranges) as f64);
    }
    Ok(())
}
