//! A client of Iceberg's REST catalog, which only asks for a table's current metadata.
//!
//! A table is named as `https://host/base/namespace.table?warehouse=name`. The catalog's credentials come from the
//! environment. The table's files are read with the store's usual credentials, and not with any that the catalog offers.

use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use percent_encoding::percent_decode_str;
use reqwest::StatusCode;
use reqwest::blocking::{Client, RequestBuilder};
use reqwest::redirect::Policy;
use serde_json::Value;
use url::{Host, Url};

use super::{plain, unreadable};
use crate::bad_file;
use crate::store::{CONNECTION_RETRIES, causes, is_busy, is_remote, pauses, without_secrets};

const TIMEOUT: Duration = Duration::from_secs(30);
/// The protocol puts this between the levels of a namespace.
const LEVEL_SEPARATOR: &str = "%1F";

/// Returns the table's metadata, and its folder.
pub fn load_table(address: &str) -> Result<(Value, String)> {
    let misnamed =
        || Error::user(Code::BadRequest, "name a catalog's table as iceberg+https://HOST/NAMESPACE.TABLE");
    let url = Url::parse(address).map_err(|_| misnamed())?;
    let (base, name) = url[..url::Position::AfterPath].rsplit_once('/').ok_or_else(misnamed)?;
    let (namespace, table) = name.rsplit_once('.').ok_or_else(misnamed)?;

    let client = Client::builder().timeout(TIMEOUT).redirect(Policy::none()).build().map_err(Error::bug)?;
    let token = token(&client, base)?;
    let get = |base: &str, path: String| {
        let request = client.get(format!("{base}/v1/{path}"));
        send(if let Some(token) = &token { request.bearer_auth(token) } else { request })
    };
    let config = get(base, format!("config{}", &url[url::Position::AfterPath..url::Position::AfterQuery]))?;
    let setting = |name: &str| config["overrides"][name].as_str().or(config["defaults"][name].as_str());
    let prefix = setting("prefix").filter(|it| !it.is_empty()).map_or(String::new(), |it| format!("{it}/"));
    let namespace = namespace.replace('.', setting("namespace-separator").unwrap_or(LEVEL_SEPARATOR));
    // A catalog that has moved may go on answering at its old address, with what it knew then.
    let base = config["overrides"]["uri"].as_str().map_or(base, |moved| moved.trim_end_matches('/'));
    let moved = Url::parse(base).ok().filter(|it| may_move(&url, it)).ok_or_else(|| {
        let base = without_secrets(base);
        bad_file(format!(
            "its catalog has moved to {base}, which is not followed; if that is right, name the table there"
        ))
    })?;
    let mut reply = get(base, format!("{prefix}namespaces/{namespace}/tables/{table}"))?;

    let no_table = || {
        unreadable(format!("the catalog does not describe {}", percent_decode_str(name).decode_utf8_lossy()))
    };
    let metadata = reply.get_mut("metadata").ok_or_else(no_table)?.take();
    let folder = plain(metadata["location"].as_str().ok_or_else(no_table)?).trim_end_matches('/').to_owned();
    if !may_name(&moved, &folder) {
        return Err(bad_file(format!(
            "its catalog puts it at {}, which is not in a bucket",
            without_secrets(folder)
        )));
    }
    Ok((metadata, folder))
}

/// A catalog on another machine must not choose which of this machine's files are read.
fn may_name(catalog: &Url, folder: &str) -> bool {
    is_remote(folder) || is_on_this_machine(catalog)
}

/// Nor may it have this machine's servers called, or the token sent in the clear.
fn may_move(from: &Url, to: &Url) -> bool {
    ["https", from.scheme()].contains(&to.scheme()) && (is_on_this_machine(from) || !is_on_this_machine(to))
}

fn is_on_this_machine(catalog: &Url) -> bool {
    match catalog.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

/// The user's own token, or else one that is fetched with OAuth's client credentials.
fn token(client: &Client, base: &str) -> Result<Option<String>> {
    let variable = |name: &str| std::env::var(name).ok().filter(|value| !value.is_empty());
    let own = variable("BALLPARK_ICEBERG_TOKEN");
    let (None, Some(credential)) = (&own, variable("BALLPARK_ICEBERG_CREDENTIAL")) else { return Ok(own) };
    let malformed = || Error::user(Code::BadRequest, "write BALLPARK_ICEBERG_CREDENTIAL as CLIENT_ID:SECRET");
    let (id, secret) = credential.split_once(':').ok_or_else(malformed)?;
    let server = variable("BALLPARK_ICEBERG_OAUTH_URL").unwrap_or(format!("{base}/v1/oauth/tokens"));
    let scope = variable("BALLPARK_ICEBERG_SCOPE").unwrap_or("catalog".into());
    let form = [
        ("grant_type", "client_credentials"),
        ("client_id", id),
        ("client_secret", secret),
        ("scope", &scope),
    ];
    Ok(send(client.post(server).form(&form))?["access_token"].as_str().map(String::from))
}

/// A request is tried again just as one to a store is.
fn send(request: RequestBuilder) -> Result<Value> {
    let unusable = || Error::user(Code::BadRequest, "the catalog's token or OAuth URL is malformed");
    let mut pauses = pauses().enumerate();
    loop {
        let reply = request.try_clone().ok_or_else(unusable)?.send();
        let (why, is_worth_waiting) = match reply.and_then(|reply| Ok((reply.status(), reply.bytes()?))) {
            Ok((status, _)) if is_busy(status) => (status.to_string(), true),
            Ok((status, body)) => return parse_reply(status, &body),
            Err(error) => (without_secrets(causes(&error).last().unwrap_or(&error)), error.is_timeout()),
        };
        match pauses.next() {
            Some((retries, pause)) if is_worth_waiting || retries < CONNECTION_RETRIES => {
                std::thread::sleep(pause)
            }
            _ => return Err(Error::transient(Code::StoreUnreachable, format!("its catalog failed ({why})"))),
        }
    }
}

fn parse_reply(status: StatusCode, body: &[u8]) -> Result<Value> {
    let reply = serde_json::from_slice::<Value>(body);
    if status == StatusCode::OK {
        return reply.map_err(|_| bad_file("this is no Iceberg catalog; check its address"));
    }
    // The catalog's own error is an object with a message. OAuth's is a code, which may have a description beside it.
    let reply = reply.unwrap_or_default();
    let advice = match status {
        _ if reply["error"] == "invalid_scope" => "set BALLPARK_ICEBERG_SCOPE to a scope that it grants",
        _ if ["invalid_client", "unauthorized_client", "invalid_grant"]
            .iter()
            .any(|code| reply["error"] == *code) =>
        {
            "check BALLPARK_ICEBERG_CREDENTIAL"
        }
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
            "check BALLPARK_ICEBERG_TOKEN or BALLPARK_ICEBERG_CREDENTIAL"
        }
        _ => "check its address, its warehouse and the table's name",
    };
    let parts = [&reply["error"]["message"], &reply["error"], &reply["error_description"]];
    let said = Vec::from_iter(parts.into_iter().filter_map(Value::as_str)).join(": ");
    let said = if said.is_empty() { said } else { format!(" ({})", without_secrets(said)) };
    Err(Error::user(Code::BadStore, format!("its catalog answered {status}{said}; {advice}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_catalog_on_this_machine_may_name_its_files() {
        let [near, far] =
            ["http://127.0.0.1:8181/n.t", "https://catalog.invalid/n.t"].map(|it| Url::parse(it).unwrap());
        assert!(may_name(&near, "/data/t") && may_name(&far, "s3://lake/t"));
        assert!(!may_name(&far, "/data/t"));
    }
}
