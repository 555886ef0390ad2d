//! A connection's settings, from its startup message, `SET`, `set_config` and the modes of a transaction.
//!
//! A client that is told `SET` goes on to rely on it, and drivers do not show notices. So a setting is honoured or
//! refused. Only those in [`HARMLESS`] are ignored, since they can change neither an answer nor what a statement may do.

use std::collections::BTreeMap;
use std::time::Duration;

use ballpark_catalog::Setting;
use ballpark_cluster::read_setting;
use ballpark_error::{Code, Error, Result};
use ballpark_timezone::Zone;

use crate::precision::{Precision, SETTINGS, unknown_setting};

/// Clients choose their catalog queries by this, so it names the version whose catalog is imitated.
pub const SERVER_VERSION: &str = "15.0";
pub const READ_ONLY: &str = "transaction_read_only";
const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
const ISOLATION: &str = "transaction_isolation";
const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
const TIME_ZONE: &str = "timezone";
const TIMEOUT: &str = "statement_timeout";
const SEARCH_PATH: &str = "search_path";
const AUTOCOMMIT: &str = "ballpark.autocommit";
/// Each savepoint keeps a copy of every value.
const LONGEST_VALUE: usize = 100;
const LONGEST_PATH: usize = 500;

/// Labels, and the tuning of parts that Ballpark does not have. No transaction holds a lock, so none waits for one, and
/// an idle one is in nobody's way. Floats always have all their digits, and every commit is durable.
const HARMLESS: [&str; 33] = [
    "application_name",
    "bytea_output",
    "client_min_messages",
    "constraints",
    "default_transaction_deferrable",
    "effective_cache_size",
    "enable_bitmapscan",
    "enable_hashagg",
    "enable_hashjoin",
    "enable_indexscan",
    "enable_mergejoin",
    "enable_nestloop",
    "enable_seqscan",
    "enable_sort",
    "escape_string_warning",
    "extra_float_digits",
    "geqo",
    "idle_in_transaction_session_timeout",
    "idle_session_timeout",
    "jit",
    "lc_messages",
    "lc_monetary",
    "lock_timeout",
    "max_parallel_workers_per_gather",
    "plan_cache_mode",
    "random_page_cost",
    "row_security",
    "synchronous_commit",
    "tcp_keepalives_count",
    "tcp_keepalives_idle",
    "tcp_keepalives_interval",
    "transaction_deferrable",
    "work_mem",
];

/// The values that describe Ballpark, whatever has been set.
const FIXED: [(&str, &str); 8] = [
    ("client_encoding", "UTF8"),
    ("datestyle", "ISO, YMD"),
    ("extra_float_digits", "3"),
    ("intervalstyle", "postgres"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("server_version", SERVER_VERSION),
    ("standard_conforming_strings", "on"),
];

/// The present values of PostgreSQL's own settings, by name.
pub type Shown = BTreeMap<&'static str, String>;

pub struct Assignment {
    pub name: String,
    /// `None` goes back to the value that the connection began with.
    pub value: Option<String>,
    /// Whether it lasts only until its transaction ends.
    pub is_local: bool,
}

impl Assignment {
    pub fn new(name: &str, value: Option<&str>, is_local: bool) -> Self {
        Self { name: name.to_lowercase(), value: value.map(String::from), is_local }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Isolation {
    /// As in PostgreSQL, READ UNCOMMITTED is READ COMMITTED.
    fn named(name: &str) -> Option<Self> {
        let name = name.to_lowercase().replace("uncommitted", "committed");
        [Self::ReadCommitted, Self::RepeatableRead, Self::Serializable]
            .into_iter()
            .find(|it| it.name() == name)
    }

    fn name(self) -> &'static str {
        match self {
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }
}

/// What a transaction takes from the session's defaults, or from the transaction that it is chained to.
pub struct Modes {
    is_read_only: bool,
    isolation: Isolation,
}

/// The values of the settings that are honoured. Each of the three layers hides those before it.
#[derive(Clone, Default)]
pub struct Settings {
    startup: BTreeMap<String, String>,
    session: BTreeMap<String, Option<String>>,
    local: BTreeMap<String, Option<String>>,
    /// Whether the client takes a timestamp with no zone for a time outside UTC, as JDBC does on such a machine.
    pub has_local_client: bool,
    pub is_jdbc: bool,
}

impl Settings {
    /// Takes the parameters of a startup message. Its `options` are what libpq finds in PGOPTIONS.
    pub fn at_startup(parameters: &BTreeMap<String, String>) -> Result<Self> {
        let options = split_options(parameters.get("options").map_or("", String::as_str));
        let options = options.iter().filter(|word| *word != "-c").map(|word| {
            let option = word.strip_prefix("-c").or(word.strip_prefix("--")).unwrap_or(word);
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            (name.replace('-', "_"), value)
        });
        // JDBC sends its machine's zone unasked, always beside this DateStyle, and has no way to leave it out. So a
        // zone in its options comes before that one.
        let is_jdbc = parameters.get("DateStyle").is_some_and(|style| style == "ISO");
        let names_zone = options.clone().any(|(name, _)| name.eq_ignore_ascii_case(TIME_ZONE));
        let is_setting = |name: &str| match name {
            "user" | "database" | "options" => false,
            "TimeZone" => !(is_jdbc && names_zone),
            _ => !name.starts_with("_pq_."),
        };
        let others = parameters.iter().filter(|(name, _)| is_setting(name));
        let has_local_client = is_jdbc && parameters.get("TimeZone").is_some_and(|zone| !is_utc(zone));
        let mut settings = Self { has_local_client, is_jdbc, ..Self::default() };
        for (name, value) in options.chain(others.map(|(name, value)| (name.clone(), value.as_str()))) {
            // No transaction has begun, so its mode can only be meant as the default.
            let name = name.to_lowercase();
            let name = if is_mode(&name) { format!("default_{name}") } else { name };
            if let Some(value) = Rule::of(&name)?.value_to_keep(&name, value)? {
                settings.startup.insert(name, value);
            }
        }
        Ok(settings)
    }

    pub fn assign(&mut self, Assignment { name, value, is_local }: &Assignment) -> Result<()> {
        let rule = Rule::of(name)?;
        let value = value.as_ref().map(|value| rule.value_to_keep(name, value)).transpose()?.flatten();
        if matches!(rule, Rule::Fixed { .. }) {
            return Ok(());
        }
        self.local.remove(name);
        let layer = if *is_local || is_mode(name) { &mut self.local } else { &mut self.session };
        layer.insert(name.clone(), value);
        Ok(())
    }

    /// The transaction keeps its modes.
    pub fn reset_all(&mut self) {
        self.session.clear();
        self.local.retain(|name, _| is_mode(name));
    }

    /// The modes then hold for the whole transaction, even if the defaults are changed in it.
    pub fn begin_transaction(&mut self, Modes { is_read_only, isolation }: Modes) {
        self.local.insert(ISOLATION.into(), Some(isolation.name().into()));
        self.local.insert(READ_ONLY.into(), Some(on_or_off(is_read_only)));
    }

    pub fn end_transaction(&mut self) {
        self.local.clear();
    }

    pub fn modes(&self) -> Modes {
        Modes { is_read_only: self.is_read_only(), isolation: self.isolation() }
    }

    pub fn isolation(&self) -> Isolation {
        self.get(ISOLATION).or(self.get(DEFAULT_ISOLATION)).and_then(Isolation::named).unwrap_or_default()
    }

    pub fn is_read_only(&self) -> bool {
        self.get(READ_ONLY).or(self.get(DEFAULT_READ_ONLY)) == Some("on")
    }

    /// Whether the client has said that it counts on no ROLLBACK, so that any change may run in a transaction.
    pub fn autocommits(&self) -> bool {
        self.get(AUTOCOMMIT) == Some("on")
    }

    /// `None` unless it has been set. As in PostgreSQL, `$user` is the schema that has the user's name.
    pub fn search_path(&self, user: &str) -> Option<Vec<String>> {
        let name = |text: &str| ballpark_sql::name_in_sql(text).unwrap_or_else(|| text.trim().into());
        let names = self.get(SEARCH_PATH)?.split(',').map(name);
        Some(names.map(|name| if name == "$user" { user.into() } else { name }).collect())
    }

    pub fn statement_timeout(&self) -> Result<Option<Duration>> {
        self.get(TIMEOUT).map_or(Ok(None), timeout)
    }

    /// As the client has spelled it.
    pub fn time_zone(&self) -> &str {
        self.get(TIME_ZONE).unwrap_or("UTC")
    }

    /// As SQL names it, unless it is UTC.
    pub fn zone(&self) -> Option<String> {
        self.get(TIME_ZONE).filter(|zone| *zone != "UTC").and_then(zone_in_sql)
    }

    /// Whether the client or its session is outside UTC, so that the offset of a parameter counts.
    pub fn sees_instants(&self) -> bool {
        self.has_local_client || self.time_zone() != "UTC"
    }

    /// Starts from the precision that an admin has set for the user.
    pub fn precision(&self, usual: Precision) -> Result<Precision> {
        SETTINGS.iter().try_fold(usual, |precision, name| {
            self.get(&format!("ballpark.{name}")).map_or(Ok(precision), |value| precision.with(name, value))
        })
    }

    /// `users_timeout` is the limit that an admin has set, which no connection can lift.
    pub fn shown(&self, users_timeout: Option<Duration>) -> Shown {
        let mut shown = Shown::from([("application_name", String::new())]);
        shown.extend(HARMLESS.into_iter().filter_map(|name| Some((name, self.get(name)?.into()))));
        shown.extend(FIXED.map(|(name, value)| (name, value.into())));
        shown.insert(TIME_ZONE, self.time_zone().into());
        shown.insert(READ_ONLY, on_or_off(self.is_read_only()));
        shown.insert(DEFAULT_READ_ONLY, self.get(DEFAULT_READ_ONLY).unwrap_or("off").into());
        shown.insert(ISOLATION, self.isolation().name().into());
        shown.insert(
            DEFAULT_ISOLATION,
            self.get(DEFAULT_ISOLATION).unwrap_or(Isolation::default().name()).into(),
        );
        shown.insert(
            SEARCH_PATH,
            Vec::from_iter(self.get(SEARCH_PATH).unwrap_or("public").split(',').map(str::trim)).join(", "),
        );
        shown.insert(AUTOCOMMIT, on_or_off(self.autocommits()));
        let own = self.statement_timeout().ok().flatten();
        shown.insert(
            TIMEOUT,
            match users_timeout.filter(|limit| own.is_none_or(|own| *limit < own)) {
                Some(limit) if limit.subsec_nanos() == 0 => format!("{}s", limit.as_secs()),
                Some(limit) => format!("{}ms", limit.as_millis()),
                None => self.get(TIMEOUT).unwrap_or("0").into(),
            },
        );
        shown
    }

    fn get(&self, name: &str) -> Option<&str> {
        let assigned = self.local.get(name).or(self.session.get(name)).and_then(Option::as_ref);
        assigned.or(self.startup.get(name)).map(String::as_str)
    }
}

/// What Ballpark does about a setting.
enum Rule {
    /// One of Ballpark's own, without its prefix.
    Precision(&'static str),
    Switch,
    SearchPath,
    Isolation,
    Timeout,
    TimeZone,
    /// Only a value that describes what Ballpark does anyway is accepted.
    Fixed {
        accepts: fn(&str) -> bool,
        advice: &'static str,
    },
    Harmless,
}

impl Rule {
    fn of(name: &str) -> Result<Self> {
        const ONE_USER: &str = "a connection has the rights of its token; connect with that user's token";
        let fixed = |accepts: fn(&str) -> bool, advice| Self::Fixed { accepts, advice };
        Ok(match name {
            READ_ONLY | DEFAULT_READ_ONLY | AUTOCOMMIT => Self::Switch,
            ISOLATION | DEFAULT_ISOLATION => Self::Isolation,
            TIMEOUT => Self::Timeout,
            TIME_ZONE => Self::TimeZone,
            "client_encoding" => fixed(needs_no_conversion, "all text is UTF-8; set it to UTF8"),
            "datestyle" => fixed(is_iso, "dates are written as ISO 8601; for another form, use strftime"),
            "intervalstyle" => fixed(|style| style.eq_ignore_ascii_case("postgres"), "leave it as postgres"),
            "role" => fixed(|role| role == "none", ONE_USER),
            "session_authorization" => fixed(|_| false, ONE_USER),
            SEARCH_PATH => Self::SearchPath,
            "standard_conforming_strings" => fixed(
                |value| boolean(value) == Some(true),
                "a backslash is an ordinary character; leave it on",
            ),
            "transaction_timeout" => fixed(|limit| timeout(limit) == Ok(None), "use statement_timeout"),
            _ if HARMLESS.contains(&name) => Self::Harmless,
            _ if name.contains("ballpark") => {
                let own = SETTINGS.into_iter().find(|own| name.strip_prefix("ballpark.") == Some(own));
                Self::Precision(own.ok_or_else(|| unknown_setting(name))?)
            }
            _ => {
                let message = format!("Ballpark has no setting {name:.100}; leave it out");
                return Err(Error::user(Code::Unsupported, message));
            }
        })
    }

    /// `None` if the value is accepted, and nothing depends on it.
    fn value_to_keep(&self, name: &str, value: &str) -> Result<Option<String>> {
        match self {
            Self::Harmless => Ok(Some(format!("{value:.LONGEST_VALUE$}"))),
            Self::Fixed { accepts, .. } if accepts(value) => Ok(None),
            Self::Fixed { advice, .. } => {
                Err(Error::user(Code::Unsupported, format!("{name} cannot be '{value:.100}': {advice}")))
            }
            _ if value.len() > if name == SEARCH_PATH { LONGEST_PATH } else { LONGEST_VALUE } => {
                Err(Error::user(Code::BadValue, format!("that value is too long for {name}")))
            }
            Self::Precision(own) => Precision::default().with(own, value).map(|_| Some(value.into())),
            Self::Timeout => timeout(value).map(|_| Some(value.into())),
            Self::TimeZone if is_utc(value) => Ok(Some("UTC".into())),
            Self::TimeZone => spelled_zone(value).map(Some).ok_or_else(|| {
                let advice = "name a zone like 'Europe/Oslo', or write SET TIME ZONE INTERVAL '+05:30' for one east of UTC";
                Error::user(Code::BadValue, format!("{name} cannot be '{value}': {advice}"))
            }),
            Self::Isolation => match Isolation::named(value) {
                Some(level) => Ok(Some(level.name().into())),
                None => Err(Error::user(
                    Code::BadValue,
                    format!("{name} is read committed, repeatable read or serializable"),
                )),
            },
            Self::SearchPath => Ok(Some(value.into())),
            Self::Switch => match boolean(value) {
                Some(is_on) => Ok(Some(on_or_off(is_on))),
                None => Err(Error::user(Code::BadValue, format!("{name} is on or off"))),
            },
        }
    }
}

/// Whether a setting is one of a transaction's [`Modes`].
fn is_mode(name: &str) -> bool {
    [READ_ONLY, ISOLATION].contains(&name)
}

/// Splits at spaces. A backslash escapes the character after it.
fn split_options(options: &str) -> Vec<String> {
    let (mut words, mut word, mut characters) = (Vec::new(), String::new(), options.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.into_iter().chain([word]).filter(|word| !word.is_empty()).collect()
}

pub fn boolean(value: &str) -> Option<bool> {
    match value.to_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

fn on_or_off(is_on: bool) -> String {
    if is_on { "on" } else { "off" }.into()
}

/// As in PostgreSQL, a bare number is in milliseconds, and 0 is no limit.
fn timeout(value: &str) -> Result<Option<Duration>> {
    let value = value.replace(' ', "").to_lowercase();
    if value.trim_end_matches(char::is_alphabetic) == "0" {
        return Ok(None);
    }
    let unit = if value.ends_with(char::is_alphabetic) { "" } else { "ms" };
    let seconds = read_setting(Setting::StatementTimeout, &format!("{value}{unit}"))?;
    Ok(seconds.is_finite().then(|| Duration::from_secs_f64(seconds)))
}

/// Drivers spell an offset of zero in many ways, such as `0`, `+00:00`, `GMT+00:00` and `Z`.
fn is_utc(zone: &str) -> bool {
    let zone = zone.to_lowercase();
    let offset = zone.strip_prefix("utc").or(zone.strip_prefix("gmt")).unwrap_or(&zone);
    let is_zero = offset.contains('0') && offset.chars().all(|it| "+-0:".contains(it));
    is_zero || zone == "z" || Zone::named(&zone).is_ok_and(|zone| zone.is_utc())
}

/// A zone as PostgreSQL reports it. A number is of hours east of UTC. A bare `+05:30` is refused, since PostgreSQL takes that
/// for west, and `AT TIME ZONE` here for east.
fn spelled_zone(value: &str) -> Option<String> {
    let spelled = match value.parse::<f64>() {
        Ok(hours) if hours.abs() < 24.0 => {
            let (sign, minutes) = (if hours < 0.0 { '-' } else { '+' }, (hours.abs() * 60.0).round() as u32);
            east_of_utc(&format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60))
        }
        _ => value.into(),
    };
    let zone = Zone::named(&zone_in_sql(&spelled)?).ok()?;
    Some(zone.iana_name().map_or(spelled, String::from))
}

/// POSIX's name for the zone of an offset such as `+05:30`.
pub fn east_of_utc(offset: &str) -> String {
    match offset.strip_prefix('-') {
        _ if is_utc(offset) => "UTC".into(),
        Some(west) => format!("<-{west}>+{west}"),
        None => format!("<+{0}>-{0}", offset.trim_start_matches('+')),
    }
}

/// In POSIX's names, such as the `GMT-09:00` that JDBC sends for Java's `GMT+9`, the offset is west of UTC.
fn zone_in_sql(name: &str) -> Option<String> {
    let upper = name.to_uppercase();
    let posix = upper.split_once('>').map(|(_, offset)| offset);
    let Some(west) = posix.or(upper.strip_prefix("GMT")).or(upper.strip_prefix("UTC")) else {
        return (!name.starts_with(['+', '-'])).then(|| name.into());
    };
    let (sign, clock) =
        west.strip_prefix('-').map_or(('-', west.trim_start_matches('+')), |east| ('+', east));
    let (hours, minutes) = clock.split_once(':').unwrap_or((clock, "00"));
    Some(format!("{sign}{hours:0>2}:{minutes}"))
}

/// SQL_ASCII asks for the server's bytes as they are. psql does so in the C locale.
fn needs_no_conversion(encoding: &str) -> bool {
    let name = encoding.replace(|it: char| !it.is_ascii_alphanumeric(), "").to_lowercase();
    ["utf8", "unicode", "sqlascii"].contains(&name.as_str())
}

/// The order of day and month does not matter, since SQL takes only dates that begin with their year.
fn is_iso(style: &str) -> bool {
    style
        .to_lowercase()
        .split(',')
        .all(|part| ["iso", "ymd", "mdy", "dmy", "us", "european"].contains(&part.trim()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_startup(parameters: &[(&str, &str)]) -> Result<Settings> {
        Settings::at_startup(&parameters.iter().map(|&(name, value)| (name.into(), value.into())).collect())
    }

    #[test]
    fn the_zone_that_jdbc_sends_unasked_holds_unless_its_options_name_another() {
        let zone = |sent, options| {
            at_startup(&[("DateStyle", "ISO"), ("TimeZone", sent), ("options", options)]).unwrap().zone()
        };
        assert_eq!(zone("Asia/Tokyo", "").unwrap(), "Asia/Tokyo");
        assert_eq!(zone("GMT-09:30", "").unwrap(), "+09:30");
        assert_eq!(zone("Asia/Tokyo", "-c TimeZone=UTC"), None);
    }

    #[test]
    fn options_and_parameters_are_read_in_each_spelling() {
        let options = r"-cstatement_timeout=2\ s  --default-transaction-read-only=yes -c ballpark.until=5%";
        let parameters = [("options", options), ("ballpark.until", "1%"), ("client_encoding", "'utf-8'")];
        let settings = at_startup(&parameters).unwrap();
        assert!(settings.is_read_only());
        assert_eq!(settings.statement_timeout(), Ok(Some(Duration::from_secs(2))));
        assert_eq!(settings.precision(Precision::default()).unwrap().until, Some(0.01.into()));
    }
}
