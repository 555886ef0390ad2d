//! A look at a Parquet footer, and at the header of each page, before the library decodes it.
//!
//! The library builds a schema by recursion, and reserves room for as many items as a list claims. Neither a stack that
//! overflows nor an allocation that fails can be caught, so one small file would end the process.
//!
//! The footer is in Thrift's compact encoding, in which every field says its own type. The library takes no notice of
//! that for the fields that it knows. So each of those must have the type that the format gives it, or the library could
//! read what is skipped here.

use ballpark_error::Result;

use self::Shape::*;
use crate::bad_file;

const MOST_DEPTH: usize = 64;

const I32: u8 = 5;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// The field of the footer that lists the schema's elements, depth first, and the field of one that counts its children.
const SCHEMA: u64 = 2;
const CHILDREN: u64 = 5;

/// What the format puts in a place.
#[derive(Clone, Copy)]
enum Shape {
    Flag,
    Byte,
    Integer,
    Double,
    Bytes,
    List(&'static Shape),
    /// Its fields have the ids from 1 up.
    Struct(&'static [Shape]),
    Unknown,
}

const EMPTY: Shape = Struct(&[]);
const INTEGERS: Shape = List(&Integer);
const PAIRS: Shape = List(&Struct(&[Bytes, Bytes]));
const TIME: Shape = Struct(&[Flag, Struct(&[EMPTY; 3])]);
const CIPHER: Shape = Struct(&[Bytes, Bytes, Flag]);
#[rustfmt::skip]
const LOGICAL_TYPE: Shape = Struct(&[
    EMPTY, EMPTY, EMPTY, EMPTY, Struct(&[Integer; 2]), EMPTY, TIME, TIME, Unknown, Struct(&[Byte, Flag]),
    EMPTY, EMPTY, EMPTY, EMPTY, EMPTY, Struct(&[Byte]), Struct(&[Bytes]), Struct(&[Bytes, Integer]),
]);
const ELEMENT: [Shape; 10] =
    [Integer, Integer, Integer, Bytes, Integer, Integer, Integer, Integer, Integer, LOGICAL_TYPE];
const STATISTICS: Shape = Struct(&[Bytes, Bytes, Integer, Integer, Bytes, Bytes, Flag, Flag, Integer]);
#[rustfmt::skip]
const COLUMN: Shape = Struct(&[
    Integer, INTEGERS, List(&Bytes), Integer, Integer, Integer, Integer, PAIRS, Integer, Integer,
    Integer, STATISTICS, List(&Struct(&[Integer; 3])), Integer, Integer, Struct(&[Integer, INTEGERS, INTEGERS]),
    Struct(&[Struct(&[Double; 8]), INTEGERS]),
]);
const COLUMN_KEY: Shape = Struct(&[EMPTY, Struct(&[List(&Bytes), Bytes])]);
const CHUNK: Shape = Struct(&[Bytes, Integer, COLUMN, Integer, Integer, Integer, Integer, COLUMN_KEY, Bytes]);
const SORTING: Shape = List(&Struct(&[Integer, Flag, Flag]));
const ROW_GROUP: Shape = Struct(&[List(&CHUNK), Integer, Integer, SORTING, Integer, Integer, Integer]);
#[rustfmt::skip]
const FOOTER: [Shape; 9] = [
    Integer, List(&Struct(&ELEMENT)), Integer, List(&ROW_GROUP), PAIRS, Bytes, List(&Struct(&[EMPTY; 3])),
    Struct(&[CIPHER; 2]), Bytes,
];

#[rustfmt::skip]
const PAGE: [Shape; 8] = [
    Integer, Integer, Integer, Integer, Struct(&DATA_PAGE), EMPTY,
    Struct(&DICTIONARY_PAGE), Struct(&SECOND_DATA_PAGE),
];
/// The encodings `DELTA_LENGTH_BYTE_ARRAY` and `DELTA_BYTE_ARRAY`.
const DELTAS: [u64; 2] = [6, 7];
const DATA_PAGE: [Shape; 5] = [Integer, Integer, Integer, Integer, STATISTICS];
const DICTIONARY_PAGE: [Shape; 3] = [Integer, Integer, Flag];
const SECOND_DATA_PAGE: [Shape; 8] = [Integer, Integer, Integer, Integer, Integer, Integer, Flag, STATISTICS];

fn shape_of(id: u64, fields: &[Shape]) -> Shape {
    id.checked_sub(1).and_then(|at| fields.get(at as usize).copied()).unwrap_or(Unknown)
}

pub fn check(footer: &[u8]) -> Result<()> {
    let mut is_too_deep = false;
    let walked = Thrift(footer).each_field(|thrift, id, kind| {
        if id != SCHEMA {
            return thrift.skip(kind, shape_of(id, &FOOTER), 0);
        }
        let (count, _) = thrift.list().filter(|&(_, of)| kind == LIST && of == STRUCT)?;
        let mut unlisted: Vec<u64> = Vec::new();
        for _ in 0..count {
            let children = thrift.schema_element().filter(|&children| children < count)?;
            unlisted.last_mut().into_iter().for_each(|siblings| *siblings -= 1);
            unlisted.push(children);
            is_too_deep = unlisted.len() > MOST_DEPTH;
            (!is_too_deep).then_some(())?;
            while unlisted.pop_if(|children| *children == 0).is_some() {}
        }
        Some(())
    });
    walked.ok_or_else(|| match is_too_deep {
        true => bad_file(format!("its columns are nested over {MOST_DEPTH} deep; flatten them")),
        false => bad_file("not a whole Parquet file; was it cut short? (its footer is malformed)"),
    })
}

/// What the header of a page claims. Where it says a thing twice, the library takes the last.
#[derive(Default)]
pub struct Page {
    pub header_bytes: u64,
    pub stored_bytes: u64,
    pub decompressed_bytes: u64,
    /// So many of its first bytes are not compressed.
    pub level_bytes: u64,
    /// If it is a dictionary.
    pub entries: u64,
    /// Whether it may have texts in a delta encoding.
    pub has_deltas: bool,
}

impl Page {
    /// `None` if the header is malformed, or longer than these bytes.
    pub fn read(start: &[u8]) -> Option<Self> {
        let (mut thrift, mut page) = (Thrift(start), Self::default());
        thrift.each_field(|thrift, id, kind| match (id, kind) {
            (2, I32) => thrift.size().map(|bytes| page.decompressed_bytes = bytes),
            (3, I32) => thrift.size().map(|bytes| page.stored_bytes = bytes),
            (7, STRUCT) => thrift.sizes([1], &DICTIONARY_PAGE).map(|[count]| page.entries = count),
            (5, STRUCT) => thrift.sizes([2], &DATA_PAGE).map(|[it]| page.has_deltas |= DELTAS.contains(&it)),
            (8, STRUCT) => thrift.sizes([4, 5, 6], &SECOND_DATA_PAGE).map(|[encoding, a, b]| {
                page.has_deltas |= DELTAS.contains(&encoding);
                page.level_bytes = a + b;
            }),
            (2 | 3, _) => None,
            _ => thrift.skip(kind, shape_of(id, &PAGE), 0),
        })?;
        Some(Self { header_bytes: (start.len() - thrift.0.len()) as u64, ..page })
    }
}

/// What is still to be read. Each method gives `None` for bytes that are malformed.
struct Thrift<'a>(&'a [u8]);

impl Thrift<'_> {
    /// How many children it has.
    fn schema_element(&mut self) -> Option<u64> {
        let mut children = 0;
        self.each_field(|thrift, id, kind| match (id, kind) {
            (CHILDREN, I32) => thrift.natural().map(|count| children = count),
            _ if id == CHILDREN => None,
            _ => thrift.skip(kind, shape_of(id, &ELEMENT), 0),
        })?;
        Some(children)
    }

    /// The fields of a struct that have these ids.
    fn sizes<const N: usize>(&mut self, ids: [u64; N], fields: &[Shape]) -> Option<[u64; N]> {
        let mut sizes = [0; N];
        self.each_field(|thrift, id, kind| match ids.iter().position(|&wanted| wanted == id) {
            Some(at) => thrift.size().filter(|_| kind == I32).map(|size| sizes[at] = size),
            None => thrift.skip(kind, shape_of(id, fields), 1),
        })?;
        Some(sizes)
    }

    /// The library would cut a larger number down to another.
    fn size(&mut self) -> Option<u64> {
        self.natural().filter(|&size| size <= i32::MAX as u64)
    }

    /// `read` is given the id and the type of each field of a struct.
    fn each_field(&mut self, mut read: impl FnMut(&mut Self, u64, u8) -> Option<()>) -> Option<()> {
        let mut id = 0;
        loop {
            let head = self.take(1)?[0];
            if head & 15 == 0 {
                return Some(());
            }
            id = if head >> 4 == 0 {
                self.natural().filter(|&id| id < 1 << 15)?
            } else {
                id + u64::from(head >> 4)
            };
            read(self, id, head & 15)?;
        }
    }

    fn skip(&mut self, kind: u8, shape: Shape, depth: usize) -> Option<()> {
        match (kind, shape) {
            _ if depth > MOST_DEPTH => None,
            // A field that is true or false says so by its type.
            (1 | 2, Flag | Unknown) => Some(()),
            (3, Byte | Unknown) => self.take(1).map(drop),
            (4..=6, Integer | Unknown) => self.varint().map(drop),
            (7, Double | Unknown) => self.take(8).map(drop),
            (BINARY, Bytes | Unknown) => self.varint().and_then(|length| self.take(length).map(drop)),
            (LIST | 10, List(_) | Unknown) => {
                // Readers differ on how long a list of flags is, and a footer has none.
                let (count, of) = self.list().filter(|&(count, of)| count == 0 || of > 2)?;
                let item = if let List(item) = shape { *item } else { Unknown };
                (0..count).try_for_each(|_| self.skip(of, item, depth + 1))
            }
            (STRUCT, Struct(_) | Unknown) => {
                let fields = if let Struct(fields) = shape { fields } else { &[] };
                self.each_field(|thrift, id, kind| thrift.skip(kind, shape_of(id, fields), depth + 1))
            }
            _ => None,
        }
    }

    /// How many items it has, and their type.
    fn list(&mut self) -> Option<(u64, u8)> {
        let head = self.take(1)?[0];
        let count = if head >> 4 == 15 { self.varint()? } else { (head >> 4).into() };
        (count <= self.0.len() as u64).then_some((count, head & 15))
    }

    /// A signed number, which must not be negative.
    fn natural(&mut self) -> Option<u64> {
        self.varint().filter(|zigzag| zigzag % 2 == 0).map(|zigzag| zigzag / 2)
    }

    fn varint(&mut self) -> Option<u64> {
        let length = self.0.iter().take(10).position(|byte| byte & 128 == 0)? + 1;
        Some(self.take(length as u64)?.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 127)))
    }

    fn take(&mut self, bytes: u64) -> Option<&[u8]> {
        self.0.split_off(..usize::try_from(bytes).ok()?)
    }
}
