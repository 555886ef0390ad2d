//! Users' Parquet and CSV files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::*;
use arrow::compute::concat_batches;
use arrow::datatypes::*;
use ballpark_error::{Kind, Result};
use ballpark_storage::read_file;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rand::prelude::*;

use crate::tables::*;

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

fn read(name: &str, content: &[u8], table: Option<SchemaRef>) -> Result<RecordBatch> {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join(name), content).unwrap();
    let reader = read_file(dir.path().join(name), table)?;
    let (schema, progress) = (reader.schema(), reader.progress());
    let batches = reader.collect::<Result<Vec<_>>>()?;
    assert_eq!(progress.bytes_read(), content.len() as u64);
    Ok(concat_batches(&schema, &batches)?)
}

#[track_caller]
fn assert_refused(name: &str, content: &[u8], table: Option<SchemaRef>, words: &str) {
    let error = read(name, content, table).unwrap_err();
    assert!(
        error.kind == Kind::User && error.message.contains(name) && error.message.contains(words),
        "{error}"
    );
}

fn schema(columns: &[(&str, DataType)]) -> Option<SchemaRef> {
    let fields = columns.iter().map(|(name, data_type)| Field::new(*name, data_type.clone(), true));
    Some(Arc::new(Schema::new(fields.collect::<Vec<_>>())))
}

fn as_text(rows: &RecordBatch) -> String {
    let mut text = Vec::new();
    arrow::csv::WriterBuilder::new().with_null("~".into()).build(&mut text).write(rows).unwrap();
    String::from_utf8(text).unwrap()
}

fn parquet(rows: &RecordBatch, compression: Compression) -> Vec<u8> {
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

fn parquet_of(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    parquet(&RecordBatch::try_from_iter(columns).unwrap(), Compression::SNAPPY)
}

#[test]
fn parquet_of_every_stored_type_is_read_unchanged() {
    let table = random_table(&mut StdRng::seed_from_u64(1), 150_000);
    assert_eq!(read("any.name", &parquet(&table, Compression::SNAPPY), None).unwrap(), table);
    assert_eq!(read("empty", &parquet(&table.slice(0, 0), Compression::SNAPPY), None).unwrap().num_rows(), 0);
}

#[test]
fn parquet_columns_are_matched_by_name_and_widened() {
    let file = parquet_of(vec![
        ("big", Arc::new(UInt64Array::from(vec![u64::MAX]))),
        ("At", Arc::new(TimestampMillisecondArray::from(vec![1500]).with_timezone("+02:00"))),
        ("day", Arc::new(Date32Array::from(vec![1]))),
        ("kind", Arc::new(DictionaryArray::<Int8Type>::from_iter(["spot"]))),
        ("price", Arc::new(Int32Array::from(vec![7]))),
    ]);
    let table = schema(&[
        ("price", DataType::Decimal128(12, 2)),
        ("at", TIMESTAMP),
        ("day", TIMESTAMP),
        ("kind", DataType::Utf8View),
        ("big", DataType::Decimal128(25, 1)),
    ]);
    assert_eq!(
        as_text(&read("f.parquet", &file, table).unwrap()),
        "price,at,day,kind,big\n7.00,1970-01-01T00:00:01.500,1970-01-02T00:00:00,spot,18446744073709551615.0\n"
    );
}

#[test]
fn parquet_that_would_lose_something_is_refused() {
    let file = parquet_of(vec![("n", integers((0..100_000).map(|row| i64::from(row == 70_000) << 40)))]);
    let refused =
        |table: &[(&str, DataType)], words| assert_refused("f.parquet", &file, schema(table), words);
    refused(&[("n", DataType::Int32)], "row 70001: column \"n\"");
    refused(&[("n", DataType::Decimal128(12, 2))], "row 70001");
    refused(&[("n", DataType::Float64)], "\"n\" is Int64, but the table's is Float64");
    refused(&[("n", DataType::Int64), ("m", DataType::Int64)], "\"m\" is missing");
    refused(&[], "\"n\" is not in the table");
    assert_refused("f.parquet", &file[..file.len() - 1], None, "cut short");
    let blobs = parquet_of(vec![("blob", Arc::new(BinaryArray::from_vec(vec![b"x"])))]);
    assert_refused("f.parquet", &blobs, None, "\"blob\" is Binary");
}

#[test]
fn csv_types_are_guessed_without_losing_anything() {
    let file = "\u{feff}n;x;ok;day;at;zip;none;note\r\n\
                1;1.5;true;2026-04-01;2026-04-01 08:30:00;01234;;\"a;\"\"b\"\"\"\r\n\
                ;2;FALSE;;2026-04-02;99999;; c";
    let rows = read("f.csv", file.as_bytes(), None).unwrap();
    let types: Vec<_> = rows.columns().iter().map(|values| values.data_type().clone()).collect();
    use DataType::*;
    assert_eq!(types, [Int64, Float64, Boolean, Date32, TIMESTAMP, Utf8View, Utf8View, Utf8View]);
    assert_eq!(
        as_text(&rows),
        "n,x,ok,day,at,zip,none,note\n\
         1,1.5,true,2026-04-01,2026-04-01T08:30:00,01234,~,\"a;\"\"b\"\"\"\n\
         ~,2.0,false,~,2026-04-02T00:00:00,99999,~, c\n"
    );
}

#[test]
fn a_blank_line_is_a_null_only_where_there_is_one_column() {
    for newline in ["\n", "\r\n", "\r"] {
        let text =
            |file: &str| as_text(&read("f.csv", file.replace('\n', newline).as_bytes(), None).unwrap());
        assert_eq!(text("\n\na\n\n1\n\n\"\"\n2\n\n"), "a\n~\n1\n~\n~\n2\n~\n");
        assert_eq!(text("a\n1\n"), "a\n1\n");
        assert_eq!(text("\na;b\n1;2\n\n;\n\n"), "a,b\n1,2\n~,~\n");
    }
}

#[test]
fn csv_rows_of_any_shape_arrive_whole_and_in_order() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut note = |row: usize| -> String {
        let length = if row % 50_000 == 7 { 200_000 } else { random.random_range(1..9) };
        (0..length).map(|_| *['a', 'é', '"', ',', '\n', '\r'].choose(random).unwrap()).collect()
    };
    let notes = StringViewArray::from_iter_values((0..400_000).map(&mut note));
    let rows = RecordBatch::try_from_iter([("n", integers(0..400_000)), ("note", Arc::new(notes))]).unwrap();
    assert!(read("f.csv", as_text(&rows).as_bytes(), None).unwrap().columns() == rows.columns());
}

#[test]
fn csv_decimals_are_exact_or_refused() {
    let table = || schema(&[("price", DataType::Decimal128(5, 2))]);
    let rows = read("f.csv", b"price\n999.99\n-.5\n+7\n1.2300\n1.5e2\n1500e-3\n", table()).unwrap();
    assert_eq!(as_text(&rows), "price\n999.99\n-0.50\n7.00\n1.23\n150.00\n1.50\n");
    for bad in ["1.234", "1000", "1e3", "1e-3", ".", "-", "1.2.3", "--1", "NaN"] {
        assert_refused("f.csv", format!("price\n1\n{bad}\n").as_bytes(), table(), "row 2: column \"price\"");
    }
}

#[test]
fn malformed_csv_is_refused_with_its_row() {
    assert_refused("f.csv", b"", None, "empty");
    assert_refused("f.csv", b"a,a\n1,2\n", None, "two columns");
    assert_refused("f.csv", b"a,b\n1,2\n3", None, "row 2: it has 1 fields");
    assert_refused("f.csv", b"a,b\n1,\"two\nlines\"\n3,\"cut sh", None, "row 2: a quote is never closed");
    assert_refused("f.csv", b"a,b\n1,\xff\n", None, "row 1: it is not UTF-8");
    assert_refused("f.csv", b"a,b\n1,2\n\xc3,\xa9\n", None, "row 2: it is not UTF-8");
    assert!(read_file("/dev/null", None).err().unwrap().message.contains("not a plain file"));
    assert_refused("f.csv", b"a\n2026-04-01 08:30:00\n", schema(&[("a", DataType::Date32)]), "row 1");
    let late = format!("a,b\n{}x,1\n", "1,2\n".repeat(100_000));
    assert_refused("f.csv", late.as_bytes(), None, "row 100001: column \"a\": \"x\" does not fit Int64");
    let runaway = format!("a,b\n1,\"{}", "1,2\n".repeat(5_000_000));
    assert_refused("f.csv", runaway.as_bytes(), None, "row 1: it is longer");
}

/// Set `BALLPARK_FUZZ_SECONDS` to carry on with fresh seeds for that long.
#[test]
fn mutated_files_are_read_or_refused() {
    let seconds = std::env::var("BALLPARK_FUZZ_SECONDS").map_or(0, |text| text.parse().unwrap());
    let deadline = Instant::now() + Duration::from_secs(seconds);
    let fresh = std::iter::from_fn(|| (Instant::now() < deadline).then(rand::random));
    let files: usize = (0..30).chain(fresh).map(read_mutations).sum();
    println!("{files} mutated files were read or refused");
}

fn read_mutations(seed: u64) -> usize {
    const MUTATIONS: usize = 100;
    let random = &mut StdRng::seed_from_u64(seed);
    let rows = random_table(random, 40);
    let text = "n,x,ok,day,at,note\n-1,1.50,t,2026-04-01,2026-04-01T08:30:00Z,\"a,b\"\n2,3e1,f,,,é\n";
    let (name, sound, table) = match seed % 3 {
        0 => ("f.parquet", parquet(&rows, Compression::UNCOMPRESSED), rows.schema()),
        1 => ("f.parquet", parquet(&rows, Compression::SNAPPY), rows.schema()),
        _ => {
            let mut fields = read("f.csv", text.as_bytes(), None).unwrap().schema().fields().to_vec();
            fields[1] = Field::new("x", DataType::Decimal128(9, 2), true).into();
            ("f.csv", text.into(), Arc::new(Schema::new(fields)))
        }
    };
    for _ in 0..MUTATIONS {
        let mut file = sound.clone();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..file.len());
            match random.random_range(0..4) {
                0 => file[at] ^= 1 << random.random_range(0..8),
                1 => file[at] = *sound.choose(random).unwrap(),
                2 => file[at..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
                _ => drop(file.remove(at)),
            }
        }
        if let Err(error) = read(name, &file, random.random_bool(0.5).then(|| table.clone())) {
            assert!(error.kind == Kind::User && error.message.contains(name), "seed {seed}: {error}");
        }
    }
    MUTATIONS
}
