//! Files as people save them give a clean file's rows, or are refused with the flag that makes them do so.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use ballpark_error::{Kind, Result};

use super::{as_text, load, rows, schema};

fn read(file: impl AsRef<[u8]>, flags: &str, table: Option<SchemaRef>) -> Result<RecordBatch> {
    let flags: Vec<_> = flags.split_whitespace().map(|flag| flag.trim_matches('\'')).collect();
    load(&[("f.csv", file.as_ref())], &flags, table).map(|(rows, _)| rows)
}

/// Both as a new table, and appended to the clean file's.
#[track_caller]
fn assert_same(file: &str, flags: &str, clean: &str) {
    let clean = read(clean, "", None).unwrap();
    for table in [None, Some(clean.schema())] {
        let found = read(file, flags, table).unwrap_or_else(|error| panic!("{file:.200}: {error}"));
        assert!(found == clean, "{file:.200} gave {:?}\n{:.200}", found.schema(), as_text(&found));
    }
}

#[track_caller]
fn assert_refused(file: &str, table: Option<SchemaRef>, words: &str) {
    let Err(error) = read(file, "", table) else { panic!("{file:.200} was read") };
    assert!(error.kind == Kind::User && error.message.contains(words), "{file:.200}: {error}");
}

#[track_caller]
fn assert_needs(file: &str, flag: &str, clean: &str) {
    assert_refused(file, None, flag);
    assert_refused(file, Some(read(clean, "", None).unwrap().schema()), flag);
    assert_same(file, flag, clean);
}

/// A file with these values, which are parted by bars, in its second column.
fn column(delimiter: char, values: &str) -> String {
    let rows = values.split('|').map(|value| format!("a{delimiter}\"{value}\"\n"));
    format!("k{delimiter}x\n") + &rows.collect::<String>()
}

#[test]
fn dates_are_read_in_the_usual_spellings() {
    for days in [
        "9/28/2026|1/4/2027",
        "28/09/2026|04/01/2027",
        "28.09.2026|4.1.2027",
        "28-09-2026|2027-01-04",
        "2026/09/28|2027/1/4",
        "Mon 9/28/2026|2027-01-04\u{a0}",
        "28 Sep 2026|4-JAN-2027",
        "September 28th, 2026|Mon, Jan. 4, 2027",
        "28. September 2026|4 de enero de 2027",
        "2026年9月28日|2027年1月4日",
    ] {
        assert_same(&column(',', days), "", &column(',', "2026-09-28|2027-01-04"));
    }
    for times in [
        "2026-09-28 00:30|2027-01-04T18:45",
        "9/28/2026 12:30 AM|1/4/2027 6:45:00 pm",
        "28.09.2026 0:30|04.01.2027 18:45:00,000",
        "28-SEP-2026 12.30.00.000 AM|2027.1.4 18.45",
    ] {
        assert_same(&column(',', times), "", &column(',', "2026-09-28 00:30:00|2027-01-04 18:45:00"));
    }
    for instants in [
        "Mon, 28 Sep 2026 02:30:00 +0200|Mon Jan  4 18:45:00 2027",
        "28/Sep/2026:00:30:00 +0000|2027-01-04 19:45:00 +0100 CET",
        "20260928T003000Z|Mon Jan 04 2027 13:45:00 GMT-0500 (Eastern Standard Time)",
        "2026-09-28T00:30Z|2027/01/04 19:45 Europe/Oslo",
    ] {
        assert_same(&column(',', instants), "", &column(',', "2026-09-28 00:30:00Z|2027-01-04 18:45:00Z"));
    }
    assert_same(
        "a\n9/28/2026 6 PM\n9/29/2026 - 18:45\n",
        "",
        "a\n2026-09-28 18:00:00\n2026-09-29 18:45:00\n",
    );
    assert_same("a,b\n03/04/2026,28/04/2026\n", "", "a,b\n2026-04-03,2026-04-28\n");
}

#[test]
fn dates_that_could_be_other_days_are_refused() {
    assert_needs("day\n03/04/2026\n", "--dates dmy", "day\n2026-04-03\n");
    assert_needs("day\n03/04/2026\n", "--dates mdy", "day\n2026-03-04\n");
    assert_needs("day\n28/09/26\n28-Sep-99\n", "--dates dmy", "day\n2026-09-28\n1999-09-28\n");
    assert_same("day\n28/09/26\n", "--dates ymd", "day\n2028-09-26\n");
    assert_needs("day\n46293\n", "--dates serial", "day\n2026-09-28\n");
    assert_needs("sent_at\n46293.3541666667\n", "--dates serial", "sent_at\n2026-09-28 08:30:00\n");
    assert_refused("day\n28/09/2026\n09/28/2026\n", None, "with the month first");
    assert_refused("a,b,c\n28/09/2026,09/28/2026,03/04/2026\n", None, "--dates");
    assert_refused("at\n2026-09-28 08:30:00 PDT\n", None, "time zone is unknown");
    assert!(read("day\n28/09/2026\n", "--dates mdy", None).is_err());
}

#[test]
fn amounts_are_read_in_the_usual_spellings() {
    for (delimiter, amounts) in [
        (',', "1,200|12,200.75|-150.25"),
        (',', "1\u{202f}200|12 200.75|\u{2212}150.25"),
        (',', "$1,200|$12200.75|($150.25)"),
        (',', "CHF 1'200|CHF 12'200.75|150.25-"),
        (',', "１２００|１２２００．７５|(150.25)"),
        (',', "AED 1200|AED12200.75|-150.25AED"),
        (',', "1200|12200.75|-0150.25"),
        (',', "1.200 €|12.200,75 €|-150,25 €"),
        (';', "1.200,-|12.200,75|150,25-"),
        (';', "1.200|12200,75|-1,5025E+02"),
    ] {
        assert_same(&column(delimiter, amounts), "", &column(',', "1200|12200.75|-150.25"));
    }
    assert_same("kg;charge\n950;980,50\n12.500;1.200,75\n", "", "kg,charge\n950,980.5\n12500,1200.75\n");
    assert_same("kg,charge\n\"1,200\",\"12,34,567.5\"\n", "", "kg,charge\n1200,1234567.5\n");
    let exact = read("x;k\n1.200,10;a\n", "--type x=DECIMAL(9,2)", None).unwrap();
    assert_eq!(as_text(&exact), "x,k\n1200.10,a\n");
    assert_eq!(as_text(&read("n\n12.0\n", "", schema(&[("n", DataType::Int64)])).unwrap()), "n\n12\n");
}

#[test]
fn amounts_that_could_be_other_numbers_are_refused() {
    let clean = |values| column(',', values);
    assert_needs(&column(',', "1,200|950"), "--decimal point", &clean("1200|950"));
    assert_needs(&column(';', "1.200|950"), "--decimal comma", &clean("1200|950"));
    assert_needs(&column(';', "1.200|950"), "--decimal point", &clean("1.2|950"));
    assert_needs(&column(',', "1.200|950"), "--decimal point", &clean("1.2|950"));
    assert_needs(&column('\t', "1.200|950"), "--decimal comma", &clean("1200|950"));
    assert_needs(&column(',', "1,2|3,4"), "--decimal comma", &clean("1.2|3.4"));
    assert_needs(&column(',', "12%|-0.5 %|150%"), "--percent fraction", &clean("0.12|-0.005|1.5"));
    assert_needs(&column(',', "12%|150%"), "--percent number", &clean("12|150"));
    assert_needs("price,kg\n\"1,5 €\",1.250\n", "--decimal comma", "price,kg\n1.5,1250\n");
    assert_needs("version;kg\n1.5;1,200\n", "--decimal point", "version,kg\n1.5,1200\n");
    let unlike: [(_, &[u8]); 2] = [("a.csv", b"k,x\na,1.250\n"), ("b.csv", b"k;x\nb;980,50\n")];
    assert!(load(&unlike, &[], None).unwrap_err().message.contains("--decimal"));
    for (values, words) in [
        ("150.25 CR|20.00", "credit or debit"),
        ("$5|€5", "currency"),
        ("1.5|2,5", "decimal separator"),
        ("555 123 456", "may be a code"),
        ("(212)|(020)", "may be a code"),
        ("1.5|#DIV/0!|#REF!", "--null"),
        ("+5|-3|7", "--type x=DOUBLE"),
        ("1.5|#DIV/0!|2.5", "--null"),
        ("-|-|-|2.5", "--null"),
    ] {
        assert_refused(&column(',', values), None, words);
    }
}

#[test]
fn texts_and_codes_stay_as_they_are() {
    for values in [
        "+038.9|38.9",
        "1.2.3|1.10.12",
        "10.0.0.1|192.168.1.20",
        "CAD12|USD5",
        "1/2|3/4",
        "12-34-5678",
        "  indented|    more ",
        "2026-09-28 12",
    ] {
        let wanted = column(',', values).replace('"', "");
        assert_eq!(rows("f.csv", &wanted, &[]), wanted);
    }
    let (file, texts) = ("k,x\n03/04/2026,$5\n", [("k", DataType::Utf8View), ("x", DataType::Utf8View)]);
    assert_eq!(as_text(&read(file, "", schema(&texts)).unwrap()), file);
}

#[test]
fn json_has_amounts_in_strings_and_pythons_nan() {
    assert_same(r#"{"x": "980.50", "n": "7"} {"x": 2, "n": 8}"#, "", "x,n\n980.5,7\n2,8\n");
    assert_same(r#"{"x": "1.200,5"} {"x": 1.200} {"x": "1.200"}"#, "", "x\n1200.5\n1.2\n1200\n");
    let python = "{\"x\": NaN, \"k\": \"a \\\" NaN\"}\n// more\n{\"x\": -Infinity, \"k\": \"b\"}";
    assert_eq!(rows("f.jsonl", python, &[]), "x,k\nNaN,\"a \"\" NaN\"\n-inf,b\n");
}

const TABLE: &str = "carrier,kg,charge\nAlder,10,1.5\nBirch,20,2.25\nCedar,45,4\n";

#[test]
fn what_cannot_be_data_is_left_out() {
    for file in [
        format!("Winter rates\n{}", TABLE.replace(',', ";").replace('.', ",")),
        format!("Rates,,\n,,\n{TABLE}"),
        format!("Rates\n\n{TABLE}"),
        format!(",,\n{TABLE}"),
        format!("Rates,,\n,,\n{TABLE},,\n,,\n"),
        format!("# Exported on Monday, at noon\n# By: ERP\n{TABLE}"),
        format!("sep=;\n{}", TABLE.replace(',', ";")),
        TABLE.replace("Birch", "   \nBirch"),
        TABLE.replace(',', " , "),
        TABLE.replace('\n', ",\n"),
        TABLE.replace('\n', ",\n").replacen(",\n", "\n", 1),
    ] {
        for newline in ["\n", "\r\n", "\r"] {
            assert_same(&file.replace('\n', newline), "", TABLE);
        }
    }
    assert_same("n, a, b\n1, \" x, y\" , Peña \n", "", "n,a,b\n1,\" x, y\",Peña\n");
    assert_same("n,a\n1,\"48\\\" \\\\ C:\\temp\"\n", "", "n,a\n1,\"48\"\" \\ C:\\temp\"\n");
}

#[test]
fn what_may_be_data_is_refused() {
    for (file, flag) in [
        (format!("Who,Values,\n{TABLE}"), "--skip-lines 1"),
        (format!("Exported:,Monday\nBy:,ERP\n\n{TABLE}"), "--skip-lines 3"),
        (format!("Rates,,\n{TABLE}"), "--skip-lines 1"),
        (TABLE.replace("Alder", ",kg,EUR\nAlder"), "--skip-after-header 1"),
        (TABLE.replace("Birch", "# checked\nBirch"), "--comment '#'"),
        (format!("{TABLE}Total,75,7.75\n"), "--totals skip"),
        (format!("{TABLE},,\nGrand Total:,,$7.75\n"), "--totals skip"),
        (format!("{TABLE},75,7.75\n"), "--totals skip"),
        (format!("{TABLE}All carriers,75,7.75\n"), "--totals skip"),
        (format!("{TABLE}Total for March,75,2.58\n"), "--totals skip"),
        (TABLE.replace("Birch", "Alder Total,10,1.5\nBirch"), "--totals skip"),
        (TABLE.replace("Birch", "Total for Alder,10,1.5\nBirch"), "--totals skip"),
        (format!("{TABLE}Total sales,75,7.75\nAverage,25,2.58\n"), "--skip-footer 2"),
        (format!(",,\n{TABLE},,\n,,\n"), "--empty-rows skip"),
        (TABLE.replace("Birch", "   \n,,\nBirch"), "--empty-rows skip"),
        (format!("{TABLE}Source: ERP,,\n"), "--skip-footer 1"),
    ] {
        for newline in ["\n", "\r\n"] {
            assert_needs(&file.replace('\n', newline), flag, TABLE);
        }
    }
    assert_needs("Our staff,\nname,city\nAda,Oslo\n", "--skip-lines 1", "name,city\nAda,Oslo\n");
    assert_same(&format!("{TABLE}Total,75,7.75\n\n(3 rows)\n"), "--skip-footer 2", TABLE);
    assert!(read(format!("{TABLE}torn\nElm,1,2\n"), "--skip-footer 1", None).is_err());
    let group = "day,carrier,mode,kg\n2026-04-01,Alder,road,1\n2026-04-01,Birch,road,5\n";
    let next = "2026-04-02,Cedar,rail,4\n";
    assert_needs(
        &format!("{group}2026-04-01,Total,road,6\n{next}"),
        "--totals skip",
        &format!("{group}{next}"),
    );
    assert_needs(&format!("{TABLE}Total (3),,7.76\n"), "--totals skip", TABLE);
    assert_refused("a,b\n,\n", None, "--empty-rows keep");
    assert_refused("a,b\n1,\n,\n,2\n", None, "--empty-rows keep");
    assert_refused("lat,lon\n59.91,10.75\n,\n41.9,12.5\n", None, "--empty-rows keep");
    assert!(read(format!("{TABLE}Total,75,7.75\nAverage,25,2.58\n"), "--totals skip", None).is_err());
    let two_rows = "k,x\na,10.33\nb,25.33\n";
    for totals in ["All,35.66", ",35.67"] {
        assert_needs(&format!("{two_rows}{totals}\n"), "--totals skip", two_rows);
    }
}

#[test]
fn data_that_resembles_a_title_or_totals_is_kept() {
    for (file, flags) in [
        (format!("{TABLE}Total Quality Freight,12,3.5\n"), ""),
        (format!("{TABLE}Total,12,3.5\n"), "--totals keep"),
        (format!("{TABLE}Elm Lines,,\n"), "--skip-footer 0"),
        (format!("{TABLE},,\n"), "--empty-rows keep"),
        ("brand,country,n\nShell,NL,1\nTotal,FR,2\n".into(), ""),
        ("k,n\na,1\nb,2\nc,3\n".into(), ""),
        (",price\nbolt,1\nnut,5\n".into(), ""),
        ("#,name\n1,Ada\n2,Bo\n".into(), ""),
        ("name,,\nAda,Oslo,x\nBo,Rome,y\n".into(), "--skip-lines 0"),
        ("n,path\n1,\"C:\\dir\\\"\n2,\"D:\\\"\n".into(), ""),
    ] {
        assert_eq!(read(&file, flags, None).unwrap().num_rows(), file.lines().count() - 1, "{file}");
    }
}

#[test]
fn what_comes_after_the_surveyed_rows_is_not_misread() {
    // The last row falls before, on and after the end of the first batch.
    for count in [65_535, 65_536, 70_000] {
        let first = format!("k;x\n{}", "a;2\n".repeat(count));
        assert_needs(&format!("{first}Total;{}\n", 2 * count), "--totals skip", &first);
        assert_needs(&format!("{first};{}\n", 2 * count), "--totals skip", &first);
        assert_needs(
            &first.replacen('\n', &format!("\nTotal sold;{}\n", 2 * count), 1),
            "--totals skip",
            &first,
        );
        assert_same(&format!("{first}b;3\nThe end\n"), "--skip-footer 2", &first);
    }
    let late = |usual: &str, last: &str| format!("k;x\n{}{last}\n", format!("a;{usual}\n").repeat(70_000));
    assert_refused(
        &late("2", "a;1.200"),
        schema(&[("k", DataType::Utf8View), ("x", DataType::Float64)]),
        "--decimal",
    );
    assert_refused(&late("01/01/2026", "a;03/04/2026"), None, "--dates");
    assert_refused(&late("28/01/2026", "a;01/28/2026"), None, "--dates");
    assert_refused(&late("$2", "a;€2"), None, "currency");
    assert_refused(&late("", "a;28/01/2026"), None, "--type");
    let unnamed = format!("k,x,\n{}a,2,late\n", "a,2,\n".repeat(300));
    assert_refused(&unnamed, None, "--type column2=VARCHAR");
    assert_same(&unnamed, "--type column2=VARCHAR", &unnamed.replacen(",\n", ",column2\n", 1));
    assert_refused(&late("2", ";"), None, "--empty-rows skip");
    assert_needs(&late("b", "a;\"c\\\" d\""), "--backslash-escapes yes", &late("b", "a;\"c\"\" d\""));
}

#[test]
fn other_encodings_are_named_or_marked() {
    let clean = read("k,x\nPeña,1\n", "", None).unwrap();
    let windows = b"k,x\nPe\xf1a,1\n";
    assert!(read(windows, "", None).unwrap_err().message.contains("--encoding windows-1252"));
    assert!(read(windows, "--encoding utf-8", None).is_err());
    assert_eq!(read(windows, "--encoding windows-1252", None).unwrap(), clean);
    let marked: Vec<_> = "\u{feff}k\tx\r\nPeña\t1\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read(marked, "", None).unwrap(), clean);
}

#[test]
fn bytes_that_an_encoding_lacks_are_refused() {
    let utf16 = |units: &[u16]| {
        let all = "\u{feff}k,x\n1,a\n2,".encode_utf16().chain(units.iter().copied());
        all.flat_map(u16::to_le_bytes).collect::<Vec<_>>()
    };
    for (file, flags) in [
        (&b"k,x\n1,a\n2,\x82 \n"[..], "--encoding shift_jis"),
        (b"k,x\n1,a\n2,\x82", "--encoding shift_jis"),
        (b"{\"x\": \"a\"}\n{\"x\": \"\x82 \"}", "--encoding shift_jis"),
        (b"\xef\xbb\xbfk,x\n1,a\n2,\xf1\n", "--encoding windows-1252"),
        (&utf16(&[0xd800, 10]), ""),
    ] {
        let error = read(file, flags, None).unwrap_err();
        assert!(error.message.contains("row 2") && error.message.contains("--encoding"), "{error}");
    }
    assert_eq!(as_text(&read(utf16(&[0xfffd]), "", None).unwrap()), "k,x\n1,a\n2,\u{fffd}\n");
    let long = [&b"k\n"[..], &b"\x82\xa0\n".repeat(30_000)].concat();
    assert!(
        as_text(&read(long, "--encoding shift_jis", None).unwrap())
            == format!("k\n{}", "あ\n".repeat(30_000))
    );
}

#[test]
fn a_header_with_one_name_is_not_dropped_as_a_title() {
    for newline in ["\n", "\r\r\n"] {
        let file = "First name,\nAda,unknown\nBo,5\nCy,6\n".replace('\n', newline);
        assert_refused(&file, None, "--skip-lines 0");
        let found = read(file, "--skip-lines 0 --null unknown", None).unwrap();
        assert_eq!(as_text(&found), "First name,column1\nAda,~\nBo,5\nCy,6\n");
    }
}

#[test]
fn versions_become_neither_numbers_nor_dates() {
    for values in ["1.1|1.10", "1.10|1.11", "2024.1|2024.10", "2024.1.3|2024.10.12"] {
        let json =
            |name| values.split('|').map(|it| format!("{{\"{name}\": \"{it}\"}}\n")).collect::<String>();
        assert_refused(&json("x"), None, "--type x=VARCHAR");
        for (name, flags) in [("x", "--type x=VARCHAR"), ("version", ""), ("appVersion", "")] {
            let wanted = format!("{name}\n{}\n", values.replace('|', "\n"));
            assert_eq!(as_text(&read(json(name), flags, None).unwrap()), wanted);
        }
    }
    assert_refused("x\n2024.1.3\n", None, "--type x=DATE");
    assert_same("x\n2024.1.3\n", "--type x=DATE", "x\n2024-01-03\n");
    assert_same("x\n2024.01.03\n", "", "x\n2024-01-03\n");
}

#[test]
fn amounts_of_the_size_of_serial_dates_are_numbers() {
    for name in ["amount_due", "units_shipped", "cash_on_hand", "sales_per_day", "YearToDate", "day_rate"] {
        let file = format!("{name}\n46293\n");
        for flags in ["", "--dates serial"] {
            assert_eq!(as_text(&read(&file, flags, None).unwrap()), file);
        }
    }
    for name in ["due_date", "OrderDate", "date_of_sale"] {
        assert_needs(&format!("{name}\n46293\n"), "--dates serial", &format!("{name}\n2026-09-28\n"));
    }
}

#[test]
fn totals_are_noticed_in_bold_on_top_and_under_one_row() {
    for file in [
        format!("{TABLE}**Total**,75,\n"),
        TABLE.replace("Birch", "**Subtotal:**,10,1.5\nBirch"),
        TABLE.replace("Alder", "Total for March,75,2.58\nAlder"),
        TABLE.replace("Alder", "All carriers,75,\nAlder"),
        TABLE.replace("Alder", "Whole fleet,75,7.75\nAlder"),
    ] {
        assert_needs(&file, "--totals skip", TABLE);
    }
    let one_row = "item,charge\nRent,950\n";
    assert_needs(&format!("{one_row}Total due,950\n"), "--totals skip", one_row);
    let ranking = "k,n\na,500\nb,300\nc,150\nd,50\n";
    for data in [ranking, &format!("{one_row}Total Quality Freight,12\n"), "k,n\nTotal Gym,1\nTotal Gym,1\n"]
    {
        assert_eq!(as_text(&read(data, "", None).unwrap()), data);
    }
}

#[test]
fn a_number_of_json_has_no_thousands_mark() {
    let error = read(r#"{"n": 1.125}"#, "--decimal comma", schema(&[("n", DataType::Int64)])).unwrap_err();
    assert!(error.message.contains("does not fit BIGINT"), "{error}");
}
