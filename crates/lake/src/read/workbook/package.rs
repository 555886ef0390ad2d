//! What a workbook's parts say and calamine does not pass on: the format of each cell, and whether its formulas were calculated.

use std::collections::HashMap;
use std::io::{BufReader, Cursor, Read};

use ballpark_error::{Error, Result};
use itertools::Itertools;
use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};
use regex::bytes::Regex;
use zip::ZipArchive;

use super::formats::Format;
use super::{too_large, unreadable};
use crate::read::MOST_UNPACKED_BYTES;

/// Excel allows 65,490 styles, and workbooks have far fewer of anything else that is listed here.
const MOST_LISTED: usize = 1 << 18;

pub struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// The index of each, by its [`part_name`].
    parts: HashMap<String, usize>,
    /// The path of each sheet's part, by its name.
    sheets: HashMap<String, String>,
    /// By the index of a style.
    formats: Vec<Format>,
    /// A program that cannot calculate writes 0 for each result, or leaves an old one, and asks the reader to calculate them all.
    pub has_stale_results: bool,
}

impl<'a> Package<'a> {
    pub fn open(packed: &'a [u8]) -> Result<Self> {
        let archive = ZipArchive::new(Cursor::new(packed)).map_err(unreadable)?;
        let parts = archive.file_names().map(part_name).zip(0..).collect();
        let mut package =
            Self { archive, parts, sheets: HashMap::new(), formats: Vec::new(), has_stale_results: false };
        package.require_small()?;
        let roots = package.listed("_rels/.rels", "Relationship", ["Type", "Target"])?;
        let root = roots.iter().find(|[kind, _]| kind.ends_with("/officeDocument"));
        let folder = root.map_or("xl/", |[_, path]| path.trim_end_matches(|it| it != '/'));

        let workbook = format!("{folder}workbook.xml");
        let related =
            package.listed(&format!("{folder}_rels/workbook.xml.rels"), "Relationship", ["Id", "Target"])?;
        let paths: HashMap<_, _> = related.into_iter().map(|[id, path]| (id, path)).collect();
        for [name, id] in package.listed(&workbook, "sheet", ["name", "id"])? {
            let path = paths.get(&id).ok_or_else(|| unreadable(format!("the sheet {name} is missing")))?;
            let path = if path.starts_with('/') { path.clone() } else { format!("{folder}{path}") };
            package.sheets.entry(name).or_insert(path);
        }
        // One large part would be read once for each name.
        if !package.sheets.values().map(|path| part_name(path)).all_unique() {
            return Err(unreadable("two of its sheets are one"));
        }
        let calculation = package.listed(&workbook, "calcPr", ["fullCalcOnLoad"])?;
        package.has_stale_results = calculation.iter().any(|[asks]| asks == "1" || asks == "true");
        package.formats = package.formats_in(&format!("{folder}styles.xml"))?;
        Ok(package)
    }

    pub fn format(&self, style: u32) -> &Format {
        self.formats.get(style as usize).unwrap_or(&Format::Number)
    }

    /// The index of each cell's style, in the order in which the cells are written.
    pub fn styles_of_cells(&mut self, sheet: &str) -> Result<Vec<u32>> {
        let (path, mut styles) = (self.sheets.get(sheet).cloned().unwrap_or_default(), Vec::new());
        self.visit(&path, |element, _| {
            if element.local_name().as_ref() == b"c" {
                styles.push(attribute(element, "s")?.parse().unwrap_or_default());
            }
            Ok(())
        })?;
        Ok(styles)
    }

    /// The sizes that an archive states need not be true, so it is unpacked once to count.
    fn require_small(&mut self) -> Result<()> {
        let mut left = MOST_UNPACKED_BYTES;
        // calamine reserves room for as many texts as a workbook claims, and an allocation that fails ends the process.
        let wild_claim = Regex::new(r#"uniqueCount\s*=\s*["']\+?[0-9]{8}"#).map_err(Error::bug)?;
        for at in 0..self.archive.len() {
            let mut part = self.archive.by_index(at).map_err(unreadable)?.take(left);
            let mut texts = Vec::new();
            if part.get_ref().name().to_lowercase().ends_with("sharedstrings.xml") {
                part.read_to_end(&mut texts).map_err(unreadable)?;
            }
            std::io::copy(&mut part, &mut std::io::sink()).map_err(unreadable)?;
            left = if wild_claim.is_match(&texts) { 0 } else { part.limit() };
        }
        if left == 0 { Err(too_large()) } else { Ok(()) }
    }

    fn formats_in(&mut self, path: &str) -> Result<Vec<Format>> {
        let (mut custom, mut formats) = (HashMap::new(), Vec::new());
        self.visit(path, |element, list| {
            match (list, element.local_name().as_ref()) {
                (b"numFmts", b"numFmt") => {
                    let format = Format::custom(&format!("{:.255}", attribute(element, "formatCode")?));
                    custom.insert(attribute(element, "numFmtId")?, format);
                }
                (b"cellXfs", b"xf") => {
                    let id = attribute(element, "numFmtId")?;
                    let built_in = || Format::built_in(id.parse().unwrap_or_default());
                    formats.push(custom.get(&id).cloned().unwrap_or_else(built_in));
                }
                _ => {}
            }
            if custom.len() + formats.len() > MOST_LISTED { Err(too_large()) } else { Ok(()) }
        })?;
        Ok(formats)
    }

    /// These attributes of each element of this name.
    fn listed<const N: usize>(
        &mut self,
        path: &str,
        name: &str,
        wanted: [&str; N],
    ) -> Result<Vec<[String; N]>> {
        let mut found = Vec::new();
        self.visit(path, |element, _| {
            if element.local_name().as_ref() == name.as_bytes() {
                let values = wanted.iter().map(|it| attribute(element, it)).collect::<Result<Vec<_>>>()?;
                found.extend(<[String; N]>::try_from(values).ok());
            }
            if found.len() > MOST_LISTED { Err(too_large()) } else { Ok(()) }
        })?;
        Ok(found)
    }

    /// Shows each element of a part, with the name of the root's child that it is in. A part that is missing has none.
    fn visit(&mut self, path: &str, mut show: impl FnMut(&BytesStart, &[u8]) -> Result<()>) -> Result<()> {
        let Some(&at) = self.parts.get(&part_name(path)) else { return Ok(()) };
        let part = BufReader::new(self.archive.by_index(at).map_err(unreadable)?);
        let (mut reader, mut buffer) = (quick_xml::Reader::from_reader(part), Vec::new());
        let (mut depth, mut list) = (0, Vec::new());
        reader.config_mut().expand_empty_elements = true;
        loop {
            buffer.clear();
            match reader.read_event_into(&mut buffer).map_err(unreadable)? {
                Event::Start(element) => {
                    if depth == 1 {
                        list = element.local_name().as_ref().into();
                    }
                    depth += 1;
                    show(&element, &list)?;
                }
                Event::End(_) => depth -= 1,
                Event::Eof => return Ok(()),
                _ => {}
            }
        }
    }
}

/// The same for all the ways to spell one path.
fn part_name(path: &str) -> String {
    path.replace('\\', "/").trim_start_matches('/').to_ascii_lowercase()
}

/// Empty if the element lacks it.
fn attribute(element: &BytesStart, name: &str) -> Result<String> {
    let mut attributes = element.attributes();
    let found =
        attributes.with_checks(false).flatten().find(|it| it.key.local_name().as_ref() == name.as_bytes());
    let value = found.map(|it| it.decoded_and_normalized_value(XmlVersion::Implicit1_0, element.decoder()));
    Ok(value.transpose().map_err(unreadable)?.unwrap_or_default().into())
}
