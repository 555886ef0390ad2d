//! Keys with an empty part, a `.`, a `..` or a control character. The stores' client cannot name such an object, and fails any
//! listing that has one. So a listing is given another spelling of it, which has a mark, and by which it cannot be read.

use itertools::Itertools;

/// Unicode keeps it for the inner use of programs.
const MARK: char = '\u{fdd0}';
/// Where a listing has keys. The last is Azure's.
const TAGS: [&str; 3] = ["Key>", "Prefix>", "Name>"];

pub fn is_odd(place: &str) -> bool {
    place.contains(MARK)
}

/// Takes the XML of a listing.
pub fn marked(listing: &str) -> String {
    let element = |text: &str| match TAGS.iter().find_map(|tag| Some((tag, text.strip_prefix(tag)?))) {
        Some((tag, key)) => format!("{tag}{}", marked_key(key)),
        None => text.into(),
    };
    listing.split('<').map(element).join("<")
}

fn marked_key(key: &str) -> String {
    let last = key.matches('/').count();
    let part = |(at, part): (usize, &str)| match part {
        // The client passes over one slash at either end.
        "" if at == 0 || at == last => String::new(),
        "" | "." | ".." => format!("{MARK}{part}"),
        _ => without_controls(part),
    };
    key.split('/').enumerate().map(part).join("/")
}

/// XML may have them as they are, or as `&#9;` or `&#x9;`.
fn without_controls(part: &str) -> String {
    let after_control = |rest: &str| {
        let (number, rest) = rest.split_once(';')?;
        let code = number.strip_prefix('x').map_or_else(|| number.parse(), |hex| u8::from_str_radix(hex, 16));
        code.ok()?.is_ascii_control().then(|| format!("{MARK}{rest}"))
    };
    let mut pieces = part.split("&#");
    let first = pieces.next().unwrap_or_default().to_owned();
    let spelled = pieces.fold(first, |all, rest| all + &after_control(rest).unwrap_or(format!("&#{rest}")));
    spelled.chars().map(|it| if it.is_ascii_control() { MARK } else { it }).collect()
}
