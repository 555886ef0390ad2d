//! Users' Parquet, CSV and JSON files.

#[path = "files/as_saved.rs"]
mod as_saved;
#[path = "files/subtotals.rs"]
mod subtotals;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::array::*;
use arrow::compute::concat_batches;
use arrow::datatypes::*;
use ballpark_error::{Kind, Result};
use ballpark_lake::{Depth, Options, Survey, list, survey};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rand::prelude::*;

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

#[derive(clap::Parser)]
struct Flags {
    #[command(flatten)]
    options: Options,
}

/// The rows of some files in one folder, and the remarks on their columns.
fn load(files: &[(&str, &[u8])], flags: &[&str], table: Option<SchemaRef>) -> Result<(RecordBatch, String)> {
    let dir = tempfile::tempdir().unwrap();
    for (name, content) in files {
        let path = dir.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
    let source = if let [(only, _)] = files { dir.path().join(only) } else { dir.path().into() };
    let options = <Flags as clap::Parser>::parse_from([&["load"], flags].concat()).options;
    let listing = list(&[source.display().to_string()], &options)?;
    let Survey { reading, remarks, .. } =
        survey(&listing, &listing.files, &options, table.as_ref(), Depth::Sample)?;
    let bytes_read = AtomicU64::new(0);
    let batches = reading.batches(listing.files.clone(), |bytes, _| _ = bytes_read.fetch_add(bytes, Relaxed));
    let batches = batches.collect::<Result<Vec<_>>>()?;
    assert_eq!(bytes_read.into_inner(), listing.files.iter().map(|file| file.bytes).sum::<u64>());
    let remarks =
        remarks.iter().map(|(field, why)| format!("{} {}: {why}\n", field.name(), field.data_type()));
    Ok((concat_batches(&reading.schema(), &batches)?, remarks.collect()))
}

fn read(name: &str, content: &[u8], table: Option<SchemaRef>) -> Result<RecordBatch> {
    load(&[(name, content)], &[], table).map(|(rows, _)| rows)
}

#[track_caller]
fn rows(name: &str, content: impl AsRef<[u8]>, flags: &[&str]) -> String {
    as_text(&load(&[(name, content.as_ref())], flags, None).unwrap().0)
}

#[track_caller]
fn assert_advises(name: &str, content: impl AsRef<[u8]>, advice: &str) {
    let error = read(name, content.as_ref(), None).unwrap_err();
    assert!(error.kind == Kind::User && error.message.contains(advice), "{error}");
}

fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

/// A column of each stored type, with NULLs.
fn random_table(random: &mut StdRng, rows: usize) -> RecordBatch {
    use DataType::*;
    let types = [
        Boolean,
        Int8,
        Int16,
        Int32,
        Int64,
        Float32,
        Float64,
        Decimal128(12, 2),
        Decimal128(38, 9),
        Date32,
        TIMESTAMP,
        Utf8View,
    ];
    let columns = types.iter().enumerate().map(|(at, data_type)| {
        let values: Int64Array =
            (0..rows).map(|_| random.random_bool(0.9).then(|| random.random_range(-99..99))).collect();
        (format!("c{at}"), arrow::compute::cast(&values, data_type).unwrap(), true)
    });
    RecordBatch::try_from_iter_with_nullable(columns.collect::<Vec<_>>()).unwrap()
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
    refused(&[("n", DataType::Float64)], "\"n\" is BIGINT, but the table's is DOUBLE");
    refused(&[("n", DataType::Int64), ("m", DataType::Int64)], "\"m\" is missing");
    refused(&[("m", DataType::Int64)], "\"n\" is not in the table");
    assert_refused("f.parquet", &file[..file.len() - 1], None, "cut short");
    let blobs = parquet_of(vec![("blob", Arc::new(BinaryArray::from_vec(vec![b"x"])))]);
    assert_advises(
        "f.parquet",
        &blobs,
        "\"blob\" is Binary, which is not stored; leave it out with --skip blob",
    );
    assert_eq!(rows("f.parquet", &blobs, &["--type", "blob=VARCHAR"]), "blob\nx\n");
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
        let file = "\na;b\n1;2\n\n;\n\n".replace('\n', newline);
        assert_advises("f.csv", &file, "--empty-rows keep");
        assert_eq!(rows("f.csv", &file, &["--empty-rows", "keep"]), "a,b\n1,2\n~,~\n");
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
    assert_refused("f.csv", b"a\n2026-04-01 08:30:00\n", schema(&[("a", DataType::Date32)]), "row 1");
    let late = format!("a,b\n{}x,1\n", "1,2\n".repeat(100_000));
    assert_refused("f.csv", late.as_bytes(), None, "row 100001: column \"a\": \"x\" does not fit BIGINT");
    let runaway = format!("a,b\n1,\"{}", "1,2\n".repeat(5_000_000));
    assert_refused("f.csv", runaway.as_bytes(), None, "row 1: it is longer");
}

#[test]
fn folders_give_columns_wherever_they_are_in_the_path() {
    let file = parquet_of(vec![("n", integers([7]))]);
    assert_eq!(rows("year=2026/month=04/f.parquet", &file, &[]), "n,year,month\n7,2026,4\n");
    assert_eq!(rows("year=2026/f.parquet", &file, &["--ignore-folders"]), "n\n7\n");
    let files: [(_, &[u8]); 4] = [
        ("city=New%20York/day=2026-04-01/a.csv", b"n\n1\n"),
        ("city=__HIVE_DEFAULT_PARTITION__/day=2026-04-02/a.parquet", &file),
        ("_SUCCESS", b""),
        ("_temporary/0/a.csv", b"n\n9\n"),
    ];
    assert_eq!(
        as_text(&load(&files, &[], None).unwrap().0),
        "n,city,day\n1,New York,2026-04-01\n7,~,2026-04-02\n"
    );
    assert_eq!(rows("n=7/f.parquet", &file, &[]), "n\n7\n");
    assert_advises("n=8/f.parquet", &file, "--ignore-folders");
    assert_refused("year=2026/f.parquet", &file, schema(&[("n", DataType::Int64)]), "--merge-schema");
    assert!(load(&[("year=2026/a.parquet", &file), ("b.parquet", &file)], &[], None).is_err());
}

#[test]
fn json_is_known_by_its_content_and_flattened() {
    let lines = "{\"id\": 1, \"at\": {\"city\": \"K\\u00f6ln\", \"zip\": \"01\"}, \"tags\": [1, 2], \"x\": 1}\n\n\
                 {\"x\": 1.5, \"id\": 9007199254740993, \"at\": null, \"day\": \"2026-04-01\"}\n";
    let expected =
        "id,at.city,at.zip,tags,x,day\n1,Köln,01,\"[1,2]\",1.0,~\n9007199254740993,~,~,~,1.5,2026-04-01\n";
    for name in ["f.jsonl", "f.csv", "f"] {
        assert_eq!(rows(name, lines, &[]), expected);
    }
    assert_eq!(rows("f.json", format!("[{}]", lines.replace("\n\n", ",")), &[]), expected);
    assert_eq!(
        rows("f.json", r#"{"a": {"b": "}"}}"#, &["--type", "a=JSON"]),
        "a\n\"{\"\"b\"\":\"\"}\"\"}\"\n"
    );
    assert_advises("f.jsonl", "{\"a\": 1}\n{\"a\": 2", "row 2: the object is never closed");
    assert_advises("f.json", "[{\"a\": 1},", "never closed");
    assert_advises("f.jsonl", "{\"a\": 1, \"a\": 2}", "twice");
    assert_advises("f.jsonl", "a,b\n1,2\n", "not a JSON object");
    let many = "{\"a\": 1}\n".repeat(20_000);
    assert_advises("f.jsonl", many.clone() + "{\"a\": 1.5}", "row 20001: column \"a\": \"1.5\" does not fit");
    assert_advises("f.jsonl", many + "{\"b\": 1}", "\"b\" is not in the table");
}

#[test]
fn what_is_not_csv_is_not_read_as_csv() {
    assert_advises("f.csv", "<?xml version='1.0'?>\n<a>1</a>\n", "XML");
    assert_advises("README.md", "# The events\nThey are here.\n", "--format csv");
    assert_advises("f.txt", "a b\n1 2\n", "--delimiter");
    assert_advises("f.csv", "a\0,\0b\0\n\0", "not UTF-8");
    assert_eq!(rows("f.txt", "a b\n1 2\n", &["--delimiter", " "]), "a,b\n1,2\n");
}

#[test]
fn marks_of_null_are_null_among_numbers_and_text_among_text() {
    let file = b"n,country\n1,NA\nNA,DE\n3,FR\n";
    let (found, remarks) = load(&[("f.csv", file)], &[], None).unwrap();
    assert_eq!(as_text(&found), "n,country\n1,NA\n~,DE\n3,FR\n");
    assert!(
        remarks.contains("n Int64: whole numbers; \"NA\" (first in row 2 of f.csv) is read as NULL"),
        "{remarks}"
    );
    assert_eq!(rows("f.csv", file, &["--null", "NA"]), "n,country\n1,~\n~,DE\n3,FR\n");
    assert_eq!(rows("f.csv", file, &["--type", "n=VARCHAR"]), "n,country\n1,NA\nNA,DE\n3,FR\n");

    let stray = format!("n\n{}?\n", "1\n".repeat(20));
    assert_advises("f.csv", &stray, "row 21 of f.csv has \"?\"; give --null \"?\"");
    assert!(rows("f.csv", &stray, &["--null", "?"]).ends_with("1\n~\n"));
    assert_advises("f.csv", "n\n1\nx\n", "row 2 of f.csv has \"x\"");
    let (_, remarks) = load(&[("f.csv", b"n\n1\nx\ny\n")], &[], None).unwrap();
    assert_eq!(remarks, "n Utf8View: some are numbers, but row 2 of f.csv has \"x\"\n");
}

#[test]
fn a_guessed_type_loses_no_digit() {
    let file =
        "long,mixed,phone,sex\n12345678901234567.891,9007199254740993,+491701234567,F\n1,0.5,+15550100,F\n";
    let expected = "long,mixed,phone,sex\n12345678901234567.891,9007199254740993.0,+491701234567,F\n1.000,0.5,+15550100,F\n";
    assert_eq!(rows("f.csv", file, &[]), expected);
    for (usual, late) in [("1", "007"), ("0.5", "9007199254740993"), ("0.5", "1e999")] {
        assert_advises("f.csv", format!("a\n{}{late}\n", format!("{usual}\n").repeat(70_000)), "row 70001");
    }
}

#[test]
fn times_lose_nothing_unless_the_user_says_so() {
    let nanoseconds = parquet_of(vec![("at", Arc::new(TimestampNanosecondArray::from(vec![1000, 1001])))]);
    for (name, file) in [("f.parquet", &nanoseconds[..]), ("f.csv", b"at\n\n1970-01-01 00:00:00.000001001\n")]
    {
        assert_advises(name, file, "row 2");
        assert_advises(name, file, "--type at=TIMESTAMP");
        assert!(rows(name, file, &["--type", "at=TIMESTAMP"]).ends_with("T00:00:00.000001\n"));
    }
    let (_, remarks) = load(&[("f.csv", b"at\n2026-04-01T08:30:00+02:00\n")], &[], None).unwrap();
    assert!(remarks.contains("stored in UTC"));
}

#[test]
fn no_row_of_csv_is_swallowed() {
    assert_advises("f.csv", "1,a\n2,b\n", "--header no");
    assert_eq!(rows("f.csv", "1,a\n2,b\n", &["--header", "no"]), "column0,column1\n1,a\n2,b\n");
    assert_eq!(rows("f.csv", "city,2026\na,1\n", &["--header", "yes"]), "city,2026\na,1\n");
    assert_advises(
        "f.csv",
        "n,note\n1,\"open\n2,b\n3,\"c\"\n",
        "row 1: a field goes on after its closing quote",
    );
    assert_eq!(rows("f.csv", "n,note\n1,a 5\" pipe\n", &[]), "n,note\n1,\"a 5\"\" pipe\"\n");
    assert_eq!(rows("f.tsv", "n\tnote\n1\t\"a\" b\n", &["--no-quotes"]), "n,note\n1,\"\"\"a\"\" b\"\n");
    assert_advises("f.csv", "a,b\nx,y\na,b\nz,w\n", "row 2: it repeats the header");
}

#[test]
fn compressed_text_is_read_to_its_end_or_refused() {
    let gzip = |text: &str| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        std::io::Write::write_all(&mut encoder, text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    };
    let zstd = |text: &str| zstd::encode_all(text.as_bytes(), 0).unwrap();
    for file in [[gzip("n\n1\n"), gzip("2\n")].concat(), [zstd("n\n1\n"), zstd("2\n")].concat()] {
        assert_eq!(rows("f", &file, &[]), "n\n1\n2\n");
        assert_advises("f", &file[..file.len() - 1], "cut short");
    }
}

#[test]
fn columns_are_chosen_renamed_and_filtered() {
    let file = "a,b,c\n1,x,10\n2,y,\n3,z,30\n";
    assert_eq!(
        rows(
            "f.csv",
            file,
            &["--columns", "a,b", "--rename", "a=id", "--where", "c > 10 * id - 1 AND id > 1"]
        ),
        "id,b\n3,z\n"
    );
    assert_eq!(rows("f.csv", file, &["--skip", "b,c"]), "a\n1\n2\n3\n");
    for slip in [
        ["--skip", "d"],
        ["--type", "d=DATE"],
        ["--rename", "d=e"],
        ["--rename", "a=b"],
        ["--where", "d > 1"],
    ] {
        assert!(load(&[("f.csv", file.as_bytes())], &slip, None).is_err(), "{slip:?}");
    }
}

#[test]
fn files_that_differ_get_the_wider_type_and_new_columns_only_on_request() {
    let narrow = parquet_of(vec![("n", Arc::new(Int8Array::from(vec![1])))]);
    let (wide, more) = (parquet_of(vec![("n", integers([1 << 40]))]), b"N,m\n2,x\n");
    let files = [("a.parquet", &narrow[..]), ("b.parquet", &wide), ("c.csv", more)];
    assert_eq!(as_text(&load(&files[..2], &[], None).unwrap().0), "n\n1\n1099511627776\n");
    assert!(load(&files, &[], None).unwrap_err().message.contains("--merge-schema"));
    assert_eq!(
        as_text(&load(&files, &["--merge-schema"], None).unwrap().0),
        "n,m\n1,~\n1099511627776,~\n2,x\n"
    );
}

#[test]
fn the_ranges_of_a_file_have_each_of_its_live_rows_once() {
    let dir = tempfile::tempdir().unwrap();
    let table = RecordBatch::try_from_iter([("n", integers(0..1000))]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(70)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), table.schema(), Some(properties)).unwrap();
    writer.write(&table).unwrap();
    std::fs::write(dir.path().join("a.csv"), as_text(&table)).unwrap();
    std::fs::write(dir.path().join("b.parquet"), writer.into_inner().unwrap()).unwrap();

    let mut listing = list(&[dir.path().display().to_string()], &Options::default()).unwrap();
    listing.files[1].deleted = [0, 69, 70, 999].into_iter().collect();
    let reading = survey(&listing, &listing.files, &Options::default(), None, Depth::Sample).unwrap().reading;
    let live = (0..1000).chain((1..69).chain(71..999)).collect::<Vec<i64>>();
    for (bytes, least_ranges_with_rows) in [(1 << 20, 2), (3000, 4), (100, 16)] {
        let ranges = listing.files.iter().flat_map(|file| file.in_ranges(bytes)).collect();
        let batches = reading.batches(ranges, |_, _| ()).collect::<Result<Vec<_>>>().unwrap();
        let read = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
        assert!(read.eq(&live) && batches.len() >= least_ranges_with_rows, "in ranges of {bytes}");
    }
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
    let (name, sound, table) = match seed % 4 {
        0 => ("f.parquet", parquet(&rows, Compression::UNCOMPRESSED), rows.schema()),
        1 => ("f.parquet", parquet(&rows, Compression::SNAPPY), rows.schema()),
        2 => {
            let text =
                r#"{"n": -1, "at": {"x": 1.5e1, "day": "2026-04-01"}, "tags": ["\u00e9", null]} {"n": 2}"#;
            ("f.json", text.into(), read("f.json", text.as_bytes(), None).unwrap().schema())
        }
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
            assert!(error.kind == Kind::User, "seed {seed}: {error}");
        }
    }
    MUTATIONS
}
