//! Writing an estimate with no more digits than its bounds support.
//!
//! The half-width keeps one significant digit, or two if it begins with 1 or 2, and the value is rounded to
//! the same place. The half-width is then rounded up, so the interval that is shown holds the one that was
//! stated: 74.9312 between 74.1203 and 75.7421 is shown as `74.9 ± 0.9`. However narrow it is, no more is
//! shown than six digits or two decimals, whichever is finer.

/// From here on, a number is written with an exponent.
const LONGEST: f64 = 1e18;

/// The value, and what follows it.
pub fn estimate(value: f64, low: Option<f64>, high: Option<f64>) -> (String, String) {
    match (low, high) {
        (Some(low), Some(high)) if low == high => (plain(value), "± 0".into()),
        // A MAX or a MIN lies at one end of its bounds, and the other end is only what the table's statistics allow.
        (Some(low), Some(high)) if value == low => {
            (format!("≥ {}", plain(low)), format!("≤ {}", outward(high, high - low, f64::ceil)))
        }
        (Some(low), Some(high)) if value == high => {
            (format!("≤ {}", plain(high)), format!("≥ {}", outward(low, high - low, f64::floor)))
        }
        (Some(low), Some(high)) => {
            let half_width = (high - value).max(value - low);
            let finest = if value == 0.0 { i32::MIN } else { place(value, 6).min(-2) };
            let place = place(half_width, if leading_digit(half_width) < 3.0 { 2 } else { 1 }).max(finest);
            let unit = 10f64.powi(place);
            let shown = (value / unit).round() * unit;
            let half_width = ((high - shown).max(shown - low) / unit - 1e-9).ceil().max(1.0) * unit;
            (at_place(shown, place), format!("± {}", at_place(half_width, place)))
        }
        (Some(low), None) => (format!("≥ {}", plain(low)), String::new()),
        (None, Some(high)) => (format!("≤ {}", plain(high)), String::new()),
        (None, None) => (format!("~{}", at_place(value, place(value, 2))), "± ?".into()),
    }
}

fn outward(end: f64, width: f64, round: fn(f64) -> f64) -> String {
    let place = place(width, 2);
    at_place(round(end / 10f64.powi(place)) * 10f64.powi(place), place)
}

/// A double that is known exactly. One that was rounded or typed has all its digits. Any other has the ten that exact
/// answers agree on, or its cents if those are finer.
pub fn plain(value: f64) -> String {
    let digits = if format!("{value:.13e}").parse() == Ok(value) { 14 } else { 10 };
    let text = match place(value, digits) {
        place @ -15.. if value.abs() < LONGEST => {
            thousands(format!("{:.*}", -place.min(-2) as usize, value + 0.0))
        }
        _ => at_place(value, place(value, 10)),
    };
    if text.contains('.') && !text.contains('e') {
        text.trim_end_matches('0').trim_end_matches('.').into()
    } else {
        text
    }
}

/// Puts commas between the thousands of a number written in decimal.
pub fn thousands(number: impl ToString) -> String {
    let mut text = number.to_string();
    let start = usize::from(text.starts_with('-'));
    let mut at = text.find('.').unwrap_or(text.len());
    while at > start + 3 {
        at -= 3;
        text.insert(at, ',');
    }
    text
}

/// The power of ten of the last of so many significant digits.
fn place(value: f64, digits: i32) -> i32 {
    if value.is_normal() { value.abs().log10().floor() as i32 + 1 - digits } else { 0 }
}

fn leading_digit(value: f64) -> f64 {
    value / 10f64.powi(place(value, 1))
}

fn at_place(value: f64, place: i32) -> String {
    if value.abs() >= LONGEST || place < -15 {
        return format!("{value:.*e}", (self::place(value, 1) - place).clamp(0, 16) as usize);
    }
    let unit = 10f64.powi(place);
    thousands(format!("{:.*}", (-place).max(0) as usize, (value / unit).round() * unit + 0.0))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn digits_follow_the_bounds() {
        let text = |value, low, high| <[_; 2]>::from(estimate(value, low, high)).join(" ");
        assert_eq!(text(74.9312, Some(74.1203), Some(75.7421)), "74.9 ± 0.9");
        assert_eq!(text(-1234567.0, Some(-1246000.0), Some(-1223134.0)), "-1,235,000 ± 12,000");
        assert_eq!(text(-0.0001, Some(-0.5), Some(0.4998)), "0.0 ± 0.5");
        assert_eq!(text(1234.5, Some(1234.5 - 8e-9), Some(1234.5 + 8e-9)), "1,234.50 ± 0.01");
        assert_eq!(text(31.456, None, None), "~31 ± ?");
        assert_eq!(text(7.25, Some(7.25), None), "≥ 7.25 ");
        assert_eq!(text(12593.12, Some(12593.12), Some(1234567.0)), "≥ 12,593.12 ≤ 1,300,000");
        assert_eq!(text(123456789.96, Some(123456789.96), Some(123456789.96)), "123,456,789.96 ± 0");
        assert_eq!(plain(1200.0), "1,200");
        assert_eq!(plain(1.76722560062e18), "1.767225601e18");
    }

    proptest! {
        #[test]
        fn the_interval_shown_holds_the_one_stated(value in -1e6..1e6f64, below in 1e-3..1e5f64, above in 1e-3..1e5f64) {
            let (shown, spread) = estimate(value, Some(value - below), Some(value + above));
            let [shown, spread] = [shown, spread].map(|text| text.replace([',', '±', ' '], "").parse::<f64>().unwrap());
            let slack = 1.0 + 1e-6;
            prop_assert!(shown - spread * slack <= value - below && value + above <= shown + spread * slack);
            prop_assert!(spread <= (1.5 * below.max(above)).max(0.02));
        }

        #[test]
        fn so_it_does_for_a_number_of_any_size(mantissa in -10.0..10f64, power in -30..40, closeness in 1..13) {
            let value = mantissa * 10f64.powi(power);
            let margin = 1.7 * 10f64.powi(power - closeness);
            let (shown, spread) = estimate(value, Some(value - margin), Some(value + margin));
            let [shown, spread] = [shown, spread].map(|text| text.replace([',', '±', ' '], "").parse::<f64>().unwrap());
            prop_assert!((shown - value).abs() + margin <= spread * 1.01, "{shown} ± {spread}");
        }
    }
}
