//! The routes about the person at the console: signing in, who they are, and the queries that they have saved.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use ballpark_catalog::SavedQuery;
use ballpark_cluster::{Caller, Role};
use ballpark_error::{Code, Error};
use ballpark_finalize::{Largest, Until};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::{Authenticated, Refusal};
use crate::gateway::Gateway;
use crate::oidc::{Oidc, SIGN_IN_WITHIN};

/// Begins the cookie of a sign-in that is to be [`split`](Begin::split).
const SPLIT: &str = "split.";
const MOST_ERROR_BYTES: usize = 200;

type Shared = State<Arc<Gateway>>;

pub fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/sign-in/offered", get(async |State(gateway): Shared| Json(gateway.oidc.is_some())))
        .route("/sign-in", get(begin))
        .route("/signed-in", get(finish))
        .route("/v1/me", get(me))
        .route("/v1/saved", get(saved))
        .route("/v1/saved/{name}", put(save).delete(unsave))
}

async fn me(State(gateway): Shared, Authenticated(caller): Authenticated) -> Json<Value> {
    let visible = caller.visible(&gateway.coordinator.catalog.known());
    let Caller { name, role, groups, .. } = caller;
    Json(
        json!({ "name": name, "role": role, "groups": groups, "views": Vec::from_iter(visible.views.keys()) }),
    )
}

fn provider(gateway: &Gateway) -> Result<&Oidc, Error> {
    let advice = "use a token, or give the coordinators --oidc-issuer";
    gateway
        .oidc
        .as_ref()
        .ok_or_else(|| Error::user(Code::NotFound, format!("there is no sign-in here; {advice}")))
}

/// Each sign-in has its own, since a browser's tabs share their cookies.
fn cookie_name(state: &str) -> String {
    format!("ballpark_sign_in_{:x}", xxh3_64(state.as_bytes()))
}

#[derive(Deserialize)]
struct Begin {
    /// Only the browser knows its way here, past any proxy. The provider refuses an address that is not registered.
    #[serde(default)]
    console: String,
    /// A browser's history keeps every address. So it asks for the session's signature to come in a cookie instead.
    #[serde(default)]
    split: bool,
}

async fn begin(
    State(gateway): Shared,
    Query(Begin { console, split }): Query<Begin>,
) -> Result<Response, Refusal> {
    let redirect = Url::parse(&console).and_then(|console| console.join("signed-in"));
    let redirect = redirect.map_err(|_| Error::user(Code::BadRequest, "sign in from the console's page"))?;
    let secure = if redirect.scheme() == "https" { "; Secure" } else { "" };
    let (url, state, attempt) = provider(&gateway)?.begin(redirect.into()).await?;
    let (name, mark) = (cookie_name(&state), if split { SPLIT } else { "" });
    let cookie = format!(
        "{name}={mark}{attempt}; Max-Age={}; HttpOnly; SameSite=Lax{secure}",
        SIGN_IN_WITHIN.as_secs()
    );
    Ok(([(header::SET_COOKIE, cookie)], Redirect::to(&url)).into_response())
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Finish {
    state: String,
    code: String,
    error: Option<String>,
}

/// Either way the console is told in the fragment of its address, which no server is sent.
async fn finish(
    State(gateway): Shared,
    Query(back): Query<Finish>,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let name = cookie_name(&back.state);
    let cookies = headers.get_all(header::COOKIE).iter().filter_map(|cookies| cookies.to_str().ok());
    let cookie =
        cookies.flat_map(|it| it.split(';')).find_map(|it| it.trim().strip_prefix(&name)?.strip_prefix('='));
    let split = cookie.and_then(|cookie| cookie.strip_prefix(SPLIT));
    let provider = provider(&gateway)?;
    let claims = match back.error {
        Some(error) => {
            let error = &error[..error.floor_char_boundary(MOST_ERROR_BYTES)];
            Err(Error::user(Code::Unauthenticated, format!("the provider refused: {error}")))
        }
        None => provider.finish(split.or(cookie).unwrap_or_default(), &back.state, &back.code).await,
    };
    // Whoever the provider has not vouched for is only counted: anybody could fill the log or the history that way.
    let session = async {
        let (claims, renewal) = claims?;
        let mut audit = gateway.audit(&Caller::new(&provider.name_in(&claims), Role::Reader), "sign-in", "");
        let admitting = async {
            // Somebody who has lost their role with their groups is refused, but not before their sessions and views have lost those too.
            gateway.heed_provider(provider, &provider.identity(&claims)?).await?;
            gateway.record_terms().await?;
            provider.admit(&claims, renewal, &gateway.coordinator, &gateway.tokens_in_force()?.users)
        };
        let (caller, session) = admitting.await.inspect_err(|error| audit.refused(error))?;
        audit.entry.statement = format!("as {:?}, in {:?}", caller.role, caller.groups);
        audit.entry.outcome = "done".into();
        Ok::<_, Error>(session)
    };
    let session = session.await;
    let mut fragment = url::form_urlencoded::Serializer::new(String::new());
    let mut cookies = vec![format!("{name}=; Max-Age=0")];
    match session {
        Ok(ref session) if let Some((unsigned, signature)) = split.and(session.rsplit_once('.')) => {
            cookies.push(format!("{name}_signature={signature}; Max-Age=60; SameSite=Lax"));
            fragment.append_pair("token", unsigned).append_pair("signature_in", &format!("{name}_signature"))
        }
        Ok(session) => fragment.append_pair("token", &session),
        Err(error) => {
            gateway.metrics.refused(&error);
            fragment.append_pair("refusal", &error.message)
        }
    };
    let cookies = AppendHeaders(cookies.into_iter().map(|cookie| (header::SET_COOKIE, cookie)));
    Ok((cookies, Redirect::to(&format!("./#{}", fragment.finish()))).into_response())
}

async fn saved(State(gateway): Shared, Authenticated(caller): Authenticated) -> Result<Json<Value>, Refusal> {
    let shown = |SavedQuery { owner, name, sql, until, largest, rule, team }| {
        let rule: Rule = rule.and_then(|it: String| serde_json::from_str(&it).ok()).unwrap_or_default();
        let until = rule.until.or(until.map(Until::from));
        let mut shown = json!({ "owner": owner, "name": name, "sql": sql, "until": until, "largest": largest, "team": team });
        if rule.share.is_some() || !rule.columns.is_empty() {
            (shown["share"], shown["columns"]) = (json!(rule.share), json!(rule.columns));
        }
        shown
    };
    Ok(Json(gateway.coordinator.saved_queries(&caller).await?.into_iter().map(shown).collect()))
}

/// As in a query's request.
#[derive(Default, Serialize, Deserialize)]
struct Rule {
    until: Option<Until>,
    share: Option<f64>,
    #[serde(default)]
    columns: Vec<String>,
}

#[derive(Deserialize)]
struct Save {
    sql: String,
    #[serde(flatten)]
    rule: Rule,
    largest: Option<Largest>,
    team: Option<String>,
    /// With `false`, a name that is in use is refused.
    replace: Option<bool>,
}

async fn save(
    State(gateway): Shared,
    Authenticated(caller): Authenticated,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Value>, Refusal> {
    let advice = r#"send {"sql": "SELECT ...", "until": 0.01, "largest": 100, "team": "pricing"}, of which only sql is needed"#;
    let Save { sql, rule, largest, team, replace } = serde_json::from_slice(&body)
        .map_err(|error| Error::user(Code::BadRequest, format!("{error}; {advice}")))?;
    let largest = largest.map(String::from);
    // A plain share has a field of its own.
    let until = json!(rule.until).as_f64();
    let has_more =
        until.is_none() && rule.until.is_some() || rule.share.is_some() || !rule.columns.is_empty();
    let rule = has_more.then(|| json!(rule).to_string());
    let query =
        SavedQuery { owner: caller.name.clone(), name: name.clone(), sql, until, largest, rule, team };
    gateway
        .audit(&caller, "save", &name)
        .of(gateway.coordinator.save_query(query, replace.unwrap_or(true), &caller))
        .await?;
    Ok(Json(json!({ "saved": name })))
}

async fn unsave(
    State(gateway): Shared,
    Authenticated(caller): Authenticated,
    Path(name): Path<String>,
) -> Result<Json<Value>, Refusal> {
    gateway
        .audit(&caller, "unsave", &name)
        .of(gateway.coordinator.unsave_query(name.clone(), &caller))
        .await?;
    Ok(Json(json!({ "deleted": name })))
}
