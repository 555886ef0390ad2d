//! Amounts with thousands separators, decimal commas, currency signs and accountants' negatives.

use std::borrow::Cow;

use crate::options::{DecimalMark, Percent};

pub const PERCENT: &str = "%";
const CURRENCY_SIGNS: [&str; 26] = [
    "US$", "CA$", "AU$", "NZ$", "HK$", "MX$", "R$", "C$", "A$", "$", "€", "£", "¥", "￥", "₹", "₩", "₽", "₺",
    "₪", "₱", "円", "元", "฿", "₫", "₴", "₦",
];
/// These count only beside a space or a number with two decimal places, since `CAD12` is more likely a part's name.
const CURRENCY_WORDS: [&str; 45] = [
    "USD", "EUR", "GBP", "JPY", "CNY", "CHF", "CAD", "AUD", "NZD", "HKD", "SGD", "INR", "BRL", "MXN", "SEK",
    "NOK", "DKK", "PLN", "CZK", "ZAR", "AED", "SAR", "ILS", "TRY", "EGP", "NGN", "KES", "HUF", "RON", "UAH",
    "RUB", "KRW", "TWD", "THB", "MYR", "IDR", "VND", "PKR", "ARS", "CLP", "COP", "ISK", "kr", "zł", "Kč",
];
/// Whether a credit or a debit is the negative one depends on the account, so these are recognised only to be refused.
pub const LEDGER_SIDES: [&str; 4] = ["CR", "DR", "Cr", "Dr"];
const MINUS_SIGNS: [char; 3] = ['-', '\u{2212}', '\u{2013}'];
/// Besides the point or comma that is not the decimal separator.
const THOUSANDS_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];

#[derive(Debug, PartialEq)]
pub struct Amount {
    /// Its currency or percent sign, or nothing.
    pub unit: &'static str,
    /// As in `-1200.75`.
    number: String,
}

impl Amount {
    /// `None` unless the value is an amount whose decimal separator, if it has one, is `mark`.
    pub fn parse(value: &str, mark: DecimalMark) -> Option<Self> {
        // The survey asks this of every text, and most have more letters than any currency.
        if value.bytes().filter(u8::is_ascii_alphabetic).nth(3).is_some() || !value.contains(char::is_numeric)
        {
            return None;
        }
        // Nor is a code such as `REF-12` worth comparing with each currency.
        if value.starts_with(|it: char| it.is_ascii_alphabetic())
            && value.is_ascii()
            && !value.contains([' ', '$'])
            && !has_cents(value)
        {
            return None;
        }
        let value = in_half_width(value);
        let (mut rest, mut sign, mut unit) = (value.trim(), "", "");
        // The sign may be inside the unit or outside it, as in `$(5)` and `-$5`.
        let is_digit = |it: char| it.is_ascii_digit();
        while !(rest.starts_with(is_digit) && rest.ends_with(is_digit)) {
            if let Some(whole) = rest.strip_suffix(if mark == DecimalMark::Point { ".-" } else { ",-" }) {
                // The dash of `12,-` stands for no cents.
                rest = whole;
            } else if let Some(found) = split_sign(rest).filter(|_| sign.is_empty()) {
                (sign, rest) = found;
            } else if let Some(found) = split_unit(rest).filter(|_| unit.is_empty()) {
                (unit, rest) = found;
            } else {
                break;
            }
            rest = rest.trim();
        }
        let (decimal, thousands) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
        let (mantissa, exponent) = rest.split_at(rest.find(['e', 'E']).unwrap_or(rest.len()));
        let (whole, fraction) = mantissa.split_once(decimal).unwrap_or((mantissa, ""));
        let is_sound = is_digits(fraction)
            && mantissa.ends_with(is_digit)
            && (exponent.is_empty() || unit.is_empty() && exponent[1..].parse::<i16>().is_ok());
        let whole = is_sound.then(|| ungrouped(whole, thousands))??;
        let point = if fraction.is_empty() { "" } else { "." };
        // A plus before nothing but digits marks a telephone number, and must stay to show that.
        let sign = if sign == "+" && !unit.is_empty() { "" } else { sign };
        Some(Self { unit, number: [sign, &whole, point, fraction, exponent].concat() })
    }

    pub fn plain(self, percent: Option<Percent>) -> String {
        if self.unit != PERCENT || percent == Some(Percent::Number) {
            return self.number;
        }
        // Moving the point, unlike dividing, loses no digit.
        let (sign, unsigned) = self.number.split_at(usize::from(self.number.starts_with('-')));
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let whole = format!("{whole:0>3}");
        let (whole, hundredths) = whole.split_at(whole.len() - 2);
        format!("{sign}{whole}.{hundredths}{fraction}")
    }
}

/// Whether two units may be names of one currency.
pub fn may_be_same_unit(one: &str, other: &str) -> bool {
    const NAMES: [&[&str]; 5] =
        [&["$", "US$", "USD"], &["€", "EUR"], &["£", "GBP"], &["¥", "￥", "円", "JPY"], &["₹", "INR"]];
    one == other || NAMES.iter().any(|names| names.contains(&one) && names.contains(&other))
}

/// Whether the point in a plain number, as in `12.500`, could also be a thousands separator.
pub fn may_group_thousands(number: &str) -> bool {
    let unsigned = number.trim_start_matches(['-', '+']).as_bytes();
    unsigned.len() <= "999.999".len() && matches!(unsigned, [b'1'..=b'9', .., b'.', _, b'0'..=b'9', _])
}

/// East Asian keyboards type the ASCII characters in a second, wider form.
fn in_half_width(value: &str) -> Cow<'_, str> {
    let narrow =
        |it: char| if ('！'..='～').contains(&it) { char::from((it as u32 - 0xfee0) as u8) } else { it };
    if value.is_ascii() { value.into() } else { value.chars().map(narrow).collect() }
}

fn split_sign(text: &str) -> Option<(&'static str, &str)> {
    let negative = (text.strip_prefix(MINUS_SIGNS))
        .or_else(|| text.strip_suffix(MINUS_SIGNS))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    negative.map(|rest| ("-", rest)).or_else(|| Some(("+", text.strip_prefix('+')?)))
}

fn split_unit(text: &str) -> Option<(&'static str, &str)> {
    let split =
        |unit: &'static str| Some((unit, text.strip_prefix(unit).or_else(|| text.strip_suffix(unit))?));
    (text.strip_suffix(PERCENT).map(|rest| (PERCENT, rest)))
        .or_else(|| CURRENCY_SIGNS.into_iter().find_map(split))
        .or_else(|| {
            CURRENCY_WORDS
                .into_iter()
                .chain(LEDGER_SIDES)
                .find_map(split)
                .filter(|(_, rest)| rest.trim() != *rest || has_cents(rest))
        })
}

fn has_cents(number: &str) -> bool {
    matches!(number.as_bytes(), [.., b'.' | b',', b'0'..=b'9', b'0'..=b'9'])
}

/// The digits of a whole number. Any groups must be of three, or of two before the last as in India.
fn ungrouped(whole: &str, thousands: char) -> Option<Cow<'_, str>> {
    let Some(separator) = whole.chars().find(|it| !it.is_ascii_digit()) else { return Some(whole.into()) };
    if separator != thousands && !THOUSANDS_SEPARATORS.contains(&separator) {
        return None;
    }
    let groups: Vec<_> = whole.split(separator).collect();
    let [first, middle @ .., last] = &groups[..] else { return None };
    let are_of = |size| (1..=size).contains(&first.len()) && middle.iter().all(|it| it.len() == size);
    let is_sound = groups.iter().all(|group| is_digits(group))
        && !first.starts_with('0')
        && last.len() == 3
        && (are_of(3) || separator == ',' && are_of(2));
    is_sound.then(|| groups.concat().into())
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}
