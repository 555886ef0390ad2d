//! What a column's name suggests, for values that could be of two types.

const DATE_NOUNS: [&str; 5] = ["date", "datetime", "timestamp", "datum", "fecha"];

/// `due_date` and `sent_at` are, but not `amount_due`, `sales_per_day` or `year_to_date`.
pub fn is_named_like_a_date(name: &str) -> bool {
    match words(name).split_whitespace().collect::<Vec<_>>()[..] {
        [.., "per" | "to" | "by", _] => false,
        ["created" | "updated" | "modified"] | [.., "day"] | [.., _, "at" | "on"] => true,
        ref words => [words.first(), words.last()].into_iter().flatten().any(|it| DATE_NOUNS.contains(it)),
    }
}

pub fn is_named_like_a_version(name: &str) -> bool {
    matches!(
        words(name).split_whitespace().last(),
        Some("version" | "ver" | "release" | "build" | "firmware")
    )
}

/// `Full name` and `Order ID` are, but not a title such as `Our staff` or `Sales by city`.
pub fn is_named_like_a_column(name: &str) -> bool {
    const NOUNS: [&str; 14] = [
        "name", "id", "code", "number", "address", "email", "type", "status", "category", "title", "city",
        "country", "key", "label",
    ];
    match words(name).split_whitespace().collect::<Vec<_>>()[..] {
        [.., "per" | "by", _] | [_, _, _, _, ..] | [] => false,
        [.., last] => NOUNS.contains(&last),
    }
}

/// The words of a name in snake case or camel case, in small letters and separated by spaces.
fn words(name: &str) -> String {
    let (mut words, mut previous) = (String::new(), ' ');
    for letter in name.chars() {
        if !letter.is_alphabetic() || previous.is_lowercase() && letter.is_uppercase() {
            words.push(' ');
        }
        words.extend(letter.to_lowercase().filter(|it| it.is_alphabetic()));
        previous = letter;
    }
    words
}
