//! DataFusion's messages, without the syntax trees that it prints into them.

/// A message about something that is not implemented, in terms of SQL.
pub fn without_tree(message: &str) -> String {
    if message.ends_with("ScalarSubquery(<subquery>)") {
        return "a subquery that gives a value can be tied to the outer row only by equalities; write a LEFT JOIN and group it".into();
    }
    let is_node = |&(at, _): &(usize, &str)| {
        let mut letters = last_word(&message[..at]).chars();
        letters.next().is_some_and(char::is_uppercase) && letters.any(char::is_lowercase)
    };
    // The first node may be a variant in parentheses, but every tree has a struct somewhere.
    let Some((end, _)) = message.match_indices(" { ").find(is_node) else { return message.into() };
    let end = message[..end].match_indices('(').find(is_node).map_or(end, |(at, _)| at);
    match last_word(&message[..end]) {
        "Exists" | "InSubquery" | "SetComparison" => {
            "a subquery cannot be tested here; write it in a WHERE, or as EXISTS in the select list".into()
        }
        "WindowFunction" => "a window function cannot stand here; use QUALIFY, or a subquery".into(),
        "AggregateFunction" => "an aggregate cannot stand here; use HAVING, or a subquery".into(),
        node => {
            let spaced = node.chars().flat_map(|it| it.is_uppercase().then_some(' ').into_iter().chain([it]));
            format!("this use of{} is not supported", spaced.collect::<String>().to_uppercase())
        }
    }
}

fn last_word(text: &str) -> &str {
    text.rsplit(|letter: char| !letter.is_ascii_alphanumeric()).next().unwrap_or_default()
}
