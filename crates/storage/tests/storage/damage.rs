//! A damaged segment gives the right values or an error: never other values, and never a panic.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use ballpark_error::Result;
use ballpark_storage::*;
use rand::prelude::*;

use crate::tables::*;

fn read_everything(file: Vec<u8>, table: &SchemaRef) -> Result<(Vec<RecordBatch>, Vec<Position>)> {
    let segment = Arc::new(Segment::from_bytes(file.into())?);
    let mut rows = Rows::new();
    rows.push(&segment, segment.rows_at(0..=Position::MAX / 3)?);
    rows.push(&segment, segment.rows_at(Position::MAX / 3 + 1..=Position::MAX)?);
    let sparse = rows.filter(&BooleanBuffer::collect_bool(rows.len(), |row| row % 20 == 0));
    let firsts = rows.between(ID, 5, 400)?.key_runs(&[])?.firsts;
    let columns: Vec<usize> = (0..table.fields().len()).collect();
    let batches = [&rows, &sparse, &firsts].map(|rows| rows.batch(table, &columns));
    Ok((batches.into_iter().collect::<Result<_>>()?, rows.positions()?))
}

#[test]
fn damage_is_noticed_by_the_read_that_meets_it() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut refused = 0;
    for _ in 0..20 {
        let table = random_table(random, 700);
        let sound = build(&table, KEYED, &[])[0].bytes().unwrap().to_vec();
        let expected = read_everything(sound.clone(), table.schema_ref()).unwrap();
        for _ in 0..300 {
            let (mut file, at) = (sound.clone(), random.random_range(0..sound.len()));
            match random.random_range(0..4) {
                0 => file.truncate(at),
                1 => file[at..sound.len().min(at + 4096)].fill(0),
                2 => file.copy_within(at..sound.len().min(at + 512), at / 2),
                _ => file[at] ^= 1 << random.random_range(0..8),
            }
            let verified = Segment::from_bytes(file.clone().into()).and_then(|segment| segment.verify());
            assert_eq!(verified.is_ok(), file == sound);
            match read_everything(file, table.schema_ref()) {
                Ok(read) => assert_eq!(read, expected),
                Err(error) => {
                    assert!(error.is_transient() && error.code.as_str() == "corrupt", "{error}");
                    refused += 1;
                }
            }
        }
    }
    assert!(refused > 5000);
}

/// Checksums stop chance damage long before the decoders see it, so this forges them.
#[test]
fn nonsense_under_sound_checksums_does_not_panic() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut read_through = 0;
    for _ in 0..40 {
        let table = random_table(random, 600);
        let sound = build(&table, KEYED, &[])[0].bytes().unwrap().to_vec();
        let end = sound.len() - 24;
        let footer = end - u32::from_le_bytes(sound[end..end + 4].try_into().unwrap()) as usize;
        for _ in 0..300 {
            let mut file = sound.clone();
            if random.random() {
                file[random.random_range(footer..end)] = random.random();
                let checksum = crc32fast::hash(&file[footer..end]);
                file[end + 4..end + 8].copy_from_slice(&checksum.to_le_bytes());
            } else {
                // The index comes first, and has the most ways to go wrong.
                let reach = if random.random() { 1500 } else { footer };
                let at = random.random_range(0..reach.min(footer));
                xor_unseen_by_crc(&mut file[at..], random.random());
            }
            if let Ok((batches, _)) = read_everything(file, table.schema_ref()) {
                let mut arrays = batches.iter().flat_map(|batch| batch.columns());
                assert!(arrays.all(|values| values.to_data().validate_full().is_ok()));
                read_through += 1;
            }
        }
    }
    assert!(read_through > 3000);
}

/// A CRC is linear, so adding a multiple of its polynomial changes five bytes and leaves it the same.
fn xor_unseen_by_crc(bytes: &mut [u8], multiplier: u8) {
    let shifts = (0..8).filter(|bit| multiplier >> bit & 1 == 1);
    let multiple = shifts.fold(0u64, |sum, bit| sum ^ 0x1_db71_0641 << bit);
    bytes.iter_mut().zip(multiple.to_le_bytes()).for_each(|(byte, change)| *byte ^= change);
}

#[test]
fn another_format_version_is_named() {
    let mut file = build(&table(vec![integers(0..9)]), KEYED, &[])[0].bytes().unwrap().to_vec();
    let version = file.len() - 12;
    file[version] = 99;
    let error = Segment::from_bytes(file.into()).err().unwrap();
    assert!(error.message.contains("format version 99"), "{error}");
}
