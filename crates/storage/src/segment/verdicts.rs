//! Which columns are [clustered](crate::clustering), for a file whose footer is too old to say.
//!
//! Finding out takes a pass over the column, so the verdicts are noted in a small file that outlives the process:
//!
//! ```text
//! a byte for each column: 0 if unknown, 1 if not clustered, 2 if clustered | CRC of the segment's id and those bytes
//! ```
//!
//! It is neither synced nor locked. A note that is lost or torn costs only another pass.

use std::fs;
use std::path::Path;

use crate::format::Footer;

pub(super) fn recall(path: &Path, footer: &Footer) {
    let note = fs::read(path).unwrap_or_default();
    let Some((verdicts, _)) = note.split_last_chunk().filter(|(all, crc)| checksum(footer, all) == **crc)
    else {
        return;
    };
    for (column, &verdict) in footer.columns.iter().zip(verdicts).filter(|(_, verdict)| **verdict > 0) {
        _ = column.is_clustered.set(verdict > 1);
    }
}

pub(super) fn note(path: &Path, footer: &Footer) {
    let verdicts = footer.columns.iter().map(|it| it.is_clustered.get().map_or(0, |&is| 1 + u8::from(is)));
    let mut note = Vec::from_iter(verdicts);
    note.extend(checksum(footer, &note));
    _ = path.parent().map(fs::create_dir);
    _ = fs::write(path, note);
}

fn checksum(footer: &Footer, verdicts: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&footer.info.id.as_u128().to_le_bytes()[..], verdicts].concat()).to_le_bytes()
}
