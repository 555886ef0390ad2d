//! The rows in a few periods of time. Most segments lie wholly inside or outside those, and are not read.

use ballpark_error::Result;

use super::Rows;
use super::piece::Stream;

impl Rows {
    /// The rows whose stored integer lies in one of these ascending ranges, ends included, or else all the others, NULLs
    /// among them.
    pub fn within(&self, column: usize, ranges: &[(i64, i64)], is_negated: bool) -> Result<Rows> {
        if self.has_derived(column) {
            return self.passing(column, |value| holds(ranges, value) != is_negated, is_negated);
        }
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let (stream, stats) = (Stream::of_column(&piece.segment, column)?, piece.segment.stats(column));
            let met = stats.range.map_or(&[][..], |(least, greatest)| {
                let later = &ranges[ranges.partition_point(|&(_, high)| high < least)..];
                &later[..later.partition_point(|&(low, _)| low <= greatest)]
            });
            let is_inside = matches!(*met, [(low, high)] if stats.lies_between(low, high));
            match *met {
                _ if is_inside || met.is_empty() => {
                    if is_inside != is_negated {
                        kept.push_piece(piece.clone());
                    }
                }
                // A test of one range vectorises.
                [(low, high)] => {
                    let test = move |value| (low..=high).contains(&value) != is_negated;
                    kept.push_piece(piece.passing(stream, test, is_negated)?);
                }
                _ => kept.push_piece(piece.passing(
                    stream,
                    |value| holds(met, value) != is_negated,
                    is_negated,
                )?),
            }
            Ok(())
        })?;
        Ok(kept)
    }
}

fn holds(ranges: &[(i64, i64)], value: i64) -> bool {
    ranges.iter().fold(false, |any, &(low, high)| any | (low..=high).contains(&value))
}
