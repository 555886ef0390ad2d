//! One set of codes for all of a worker's segments of a text column.
//!
//! Each segment has a dictionary of its own, and a sample reads fewer of its rows than that has entries. So the worker
//! keeps a *shared dictionary* for the column, which only ever grows, and for each segment a *translation* of its codes
//! into that. A translation is remembered under the dictionary that it was made for, so losing either costs only time.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, DictionaryArray, UInt32Array, new_empty_array};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_storage::{Rows, Segment, SegmentId, text_key};
use hashbrown::HashMap;
use parking_lot::Mutex;

use crate::Stop;
use crate::dictionary::Keys;
use crate::sample::Remembered;

/// Longer texts stay plain, where the guards against copying much text can see their size.
const LONGEST_TEXT: u32 = 256;
/// A dictionary takes in no more segments once it has so many entries. Every task has a few bytes for each.
const MOST_ENTRIES: usize = 256 << 10;
/// A task translates about as many entries as it reads rows, or this many, so no first answer waits for a whole table.
const LEAST_TRANSLATED: f64 = 256e3;

struct SharedDictionary {
    id: u128,
    /// Nobody waits for this, since its holder may be a thread that gets little time.
    growing: Mutex<Keys>,
    /// The text of each code. It has every code of a translation before that is remembered.
    texts: Mutex<(ArrayRef, Hashes)>,
}

/// The [hash](text_key) of each text of one dictionary, once some task has needed them.
type Hashes = Arc<OnceLock<Vec<i64>>>;

/// One task's view of a shared dictionary.
pub(super) struct Codes {
    column: usize,
    pub texts: ArrayRef,
    hashes: Hashes,
    /// Then no segment has a dictionary of its own.
    pub is_derived: bool,
    translations: HashMap<SegmentId, Arc<Vec<u32>>>,
}

impl Codes {
    /// Of one column of a table, for a task that will read this share of these segments' rows.
    pub fn of(
        remembered: &Remembered,
        (table, column): (u64, usize),
        (segments, share): (&[Arc<Segment>], f64),
        stop: Stop,
    ) -> Result<Self> {
        // A joined text has codes already: those of its partner's dictionary.
        if let Some(texts) = segments.iter().find_map(|segment| derived_texts(segment, column)) {
            return Ok(Self {
                column,
                texts: texts.clone(),
                hashes: Hashes::default(),
                translations: HashMap::new(),
                is_derived: true,
            });
        }
        let name = ("shared dictionary", table, column);
        let shared = remembered.get_or(name, || {
            let (growing, texts) =
                (Keys::new(vec![DataType::Utf8View]), new_empty_array(&DataType::Utf8View));
            Ok((
                SharedDictionary {
                    id: rand::random(),
                    growing: growing.into(),
                    texts: (texts, Hashes::default()).into(),
                },
                0,
            ))
        })?;
        let (mut translations, mut lacking) = (HashMap::new(), Vec::new());
        for segment in segments {
            let (info, Some(entries)) = (segment.info(), segment.dictionary_len(column)) else { continue };
            match remembered.get((shared.id, segment.column_version(column))) {
                Some(translation) => drop(translations.insert(info.id, translation)),
                None if segment.stats(column).longest_text <= LONGEST_TEXT => {
                    lacking.push((segment, entries))
                }
                None => {}
            }
        }
        let has_room =
            |keys: &Keys| keys.len() < MOST_ENTRIES && keys.bytes() < ballpark_memory::total() / 128;
        if !lacking.is_empty()
            && let Some(mut keys) = shared.growing.try_lock().filter(|keys| has_room(keys))
        {
            let rows: u64 = segments.iter().map(|segment| segment.info().stored_rows).sum();
            let (mut allowance, mut made) = (LEAST_TRANSLATED.max(share * rows as f64), Vec::new());
            while let Some((segment, entries)) = lacking.pop().filter(|_| allowance > 0.0 && has_room(&keys))
            {
                stop()?;
                let (translation, _) = keys.intern(&[Arc::new(segment.dictionary(column)?)], entries)?;
                made.push((segment, Arc::new(translation)));
                allowance -= entries as f64;
            }
            let texts = ballpark_memory::compact(&keys.columns()?[0]);
            remembered.put(name, shared.clone(), keys.bytes() + 2 * texts.get_buffer_memory_size());
            *shared.texts.lock() = (texts, Hashes::default());
            for (segment, translation) in made {
                let name = (shared.id, segment.column_version(column));
                remembered.put(name, translation.clone(), size_of_val(&translation[..]));
                translations.insert(segment.info().id, translation);
            }
        }
        let (texts, hashes) = shared.texts.lock().clone();
        Ok(Self { column, translations, texts, hashes, is_derived: false })
    }

    /// Of each code's text. That of a NULL is arbitrary.
    pub fn hashes(&self) -> &[i64] {
        self.hashes.get_or_init(|| self.texts.as_string_view().bytes_iter().map(text_key).collect())
    }

    /// `None` unless every row's segment has a translation.
    pub fn read(&self, rows: &Rows) -> Result<Option<UInt32Array>> {
        if let Some(codes) = rows.derived_codes(self.column, &self.texts)? {
            return Ok(Some(codes));
        }
        rows.codes(self.column, |segment| self.translation(segment))
    }

    /// The shared code of each entry of a segment's dictionary.
    pub fn translation(&self, segment: &Segment) -> Option<&[u32]> {
        self.translations.get(&segment.info().id).map(|it| &it[..])
    }

    pub fn array(&self, rows: &Rows) -> Result<Option<ArrayRef>> {
        let Some(codes) = self.read(rows)?.filter(|_| !self.texts.is_empty()) else { return Ok(None) };
        // SAFETY: each code is zero or comes from a translation, and `texts` was taken after all of those were made.
        Ok(Some(Arc::new(unsafe { DictionaryArray::new_unchecked(codes, self.texts.clone()) })))
    }
}

/// What the codes of a derived column stand for, unless that is too much for a task to go by.
pub(super) fn derived_texts(segment: &Segment, column: usize) -> Option<&ArrayRef> {
    let texts = segment.derived(column)?.texts()?;
    (texts.len() <= MOST_ENTRIES && segment.stats(column).longest_text <= LONGEST_TEXT).then_some(texts)
}
