//! Signing in through an OpenID Connect provider, by the authorization code flow with PKCE.
//!
//! At a sign-in, the user is given a *session*: a token of Ballpark's own that names
//! them, their role and their groups, and that works wherever any token does until it expires. Sessions, and
//! sign-ins under way, are signed with a key that all coordinators derive, so no coordinator remembers them. The catalog has
//! what ends a session early, as `renewals` do.

mod renewals;

use std::collections::BTreeSet;
use std::time::Duration;

use ballpark_catalog::{Access, GROUP, Issuer, Setting, Snapshot, login_name};
use ballpark_cluster::{Caller, Coordinator, Role, TokenUsers};
use ballpark_error::{Code, Error, Result};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use itertools::Itertools;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk};
use jsonwebtoken::{DecodingKey, EncodingKey, Header, Validation, get_current_timestamp};
use reqwest::{RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};

use self::renewals::{Renewal, Renewals};
use crate::gateway::MAX_TOKEN_BYTES;

pub const SIGN_IN_WITHIN: Duration = Duration::from_secs(600);
const PROVIDER_WITHIN: Duration = Duration::from_secs(10);
/// The claim by which some providers say that they have left the groups out.
const HAS_UNTOLD_GROUPS: &str = "hasgroups";

pub struct OidcOptions {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<String>,
    pub scopes: String,
    pub name_claim: String,
    pub groups_claim: String,
    /// Whether an address counts as verified if the provider does not say.
    pub trusts_email: bool,
    /// A user has the highest role that is given to their name or to one of their groups.
    pub roles: Vec<(String, Role)>,
    pub session: Duration,
    /// A PEM certificate to trust besides the public authorities.
    pub authority: Option<Vec<u8>>,
    /// What sessions are signed with. All coordinators must have the same, and no worker may.
    pub secret: String,
}

pub struct Oidc {
    options: OidcOptions,
    http: reqwest::Client,
    /// The flags on which a session rests.
    pub terms: String,
    key: [u8; 32],
    renewals: Renewals,
}

/// What the browser keeps in a cookie while it is away at the provider.
#[derive(Serialize, Deserialize)]
struct Attempt {
    state: String,
    nonce: String,
    verifier: String,
    redirect: String,
}

#[derive(Serialize, Deserialize)]
struct Session {
    #[serde(flatten)]
    caller: Caller,
    /// Whether it had no room for them all. The catalog knows the others, should a grant or a limit come to name one.
    #[serde(default)]
    has_more_groups: bool,
    /// How often its user had lost groups when it began.
    #[serde(default)]
    losses: usize,
    /// And how often they had been shut out.
    #[serde(default)]
    times_shut_out: usize,
    /// What it is revoked by, if the provider refuses to renew its sign-in.
    #[serde(default)]
    id: String,
    /// When the ID token of its sign-in expires. From then on it lasts only while a coordinator asks the provider about it.
    vouched_until: Option<u64>,
    /// The name of that coordinator, and what its restart revokes.
    renewer: Option<(String, String)>,
}

/// The purpose keeps an attempt from passing for a session.
#[derive(Serialize, Deserialize)]
struct Signed<T> {
    aud: String,
    exp: u64,
    content: T,
}

#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    authorization_endpoint: String,
    token_endpoint: String,
    jwks_uri: String,
    userinfo_endpoint: Option<String>,
}

impl Oidc {
    pub fn new(options: OidcOptions) -> Result<Self> {
        let unusable =
            |error| Error::user(Code::BadSettings, format!("cannot reach out to the provider: {error}"));
        require_tls(&options.issuer)?;
        let mut http =
            reqwest::Client::builder().timeout(PROVIDER_WITHIN).redirect(reqwest::redirect::Policy::none());
        if let Some(pem) = &options.authority {
            http = http.add_root_certificate(reqwest::Certificate::from_pem(pem).map_err(unusable)?);
        }
        // So changing the provider, how far it is believed, or who has which role, ends every session.
        let OidcOptions { issuer, client_id, roles, name_claim, groups_claim, trusts_email, .. } = &options;
        let terms =
            format!("sign-in {issuer} {client_id} {roles:?} {name_claim} {groups_claim} {trusts_email}");
        let key = Sha256::new().chain_update(&terms).chain_update(&options.secret).finalize().into();
        Ok(Self { options, http: http.build().map_err(unusable)?, terms, key, renewals: Renewals::default() })
    }

    /// Where to send the browser, and the state and the cookie that it must come back with.
    pub async fn begin(&self, redirect: String) -> Result<(String, String, String)> {
        let random = || BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>());
        let attempt = Attempt { state: random(), nonce: random(), verifier: random(), redirect };
        let mut url = require_tls(&self.discover().await?.authorization_endpoint)?;
        url.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", &self.options.client_id),
            ("scope", &self.options.scopes),
            ("redirect_uri", &attempt.redirect),
            ("state", &attempt.state),
            ("nonce", &attempt.nonce),
            ("code_challenge", &BASE64_URL_SAFE_NO_PAD.encode(Sha256::digest(&attempt.verifier))),
            ("code_challenge_method", "S256"),
        ]);
        Ok((url.into(), attempt.state.clone(), self.sign("attempt", SIGN_IN_WITHIN, attempt)?))
    }

    /// What the provider says of whoever has come back from it. Until this succeeds, that could be anybody.
    pub async fn finish(&self, cookie: &str, state: &str, code: &str) -> Result<(Value, Option<Renewal>)> {
        let attempt = self.open::<Attempt>("attempt", cookie).filter(|attempt| attempt.state == state);
        let attempt =
            attempt.ok_or_else(|| refused("this browser began no such sign-in, or began it too long ago"))?;
        let provider = self.discover().await?;
        let grant = vec![
            ("grant_type", "authorization_code"),
            ("code", code),
            ("redirect_uri", &attempt.redirect),
            ("code_verifier", &attempt.verifier),
        ];
        let tokens = self.redeem(grant, &provider).await?;
        let token = tokens["id_token"].as_str().ok_or_else(|| refused("the provider gave no ID token"))?;
        let claims = self.verify(token, &provider).await?;
        if claims["nonce"] != *attempt.nonce {
            return Err(refused("the provider's answer is for another sign-in"));
        }
        let mut renewal = Renewal::of(&tokens, &claims);
        let claims = self.with_user_info(claims, &tokens, &provider).await?;
        if let Some(renewal) = &mut renewal {
            self.try_renewal(&claims, renewal).await;
        }
        Ok((claims, renewal))
    }

    async fn with_user_info(&self, mut claims: Value, tokens: &Value, provider: &Discovery) -> Result<Value> {
        // A provider may keep all but the subject out of its ID tokens.
        let (name, groups) = (&claims[&self.options.name_claim], &claims[&self.options.groups_claim]);
        if (name.is_null() || groups.is_null())
            && let Some((url, token)) =
                provider.userinfo_endpoint.as_ref().zip(tokens["access_token"].as_str())
        {
            match async { ask(self.http.get(require_tls(url)?).bearer_auth(token)).await }.await {
                Err(error) if !name.is_null() && !error.is_transient() => {
                    tracing::warn!(%error, "the provider does not tell a user's groups");
                    claims[HAS_UNTOLD_GROUPS] = true.into();
                }
                info => add_user_info(&mut claims, info?)?,
            }
        }
        Ok(claims)
    }

    /// For the history of queries. An address that is not verified must not pass there for its owner's.
    pub fn name_in(&self, claims: &Value) -> String {
        self.options.name(claims).map_or_else(|_| format!("subject {}", claims["sub"]), String::from)
    }

    /// Their name and their groups, whether or not they have a role here.
    pub fn identity(&self, claims: &Value) -> Result<Caller> {
        self.options.identity(claims)
    }

    pub fn has_role(&self, identity: &Caller) -> bool {
        self.options.role_of(identity).is_some()
    }

    /// Who that is here, and their session. It lasts for no longer than the provider honours the `renewal`.
    pub fn admit(
        &self,
        claims: &Value,
        renewal: Option<Renewal>,
        coordinator: &Coordinator,
        users: &TokenUsers,
    ) -> Result<(Caller, String)> {
        let mut caller = self.apart_from(users, self.options.caller(claims)?)?;
        let now = &coordinator.catalog.known();
        let losses = coordinator.losses_of(&caller.name, &now.people);
        caller.require_not_shut_out(&now.access)?;
        self.require_no_escape(claims, &caller, &now.access, users)?;
        let times_shut_out = now.people.times_shut_out(&login_name(&caller.name));
        let id = format!("session {:x}", rand::random::<u128>());
        let run = self.renewals.run.get().filter(|_| renewal.is_some());
        let renewer = run.map(|run| (coordinator.name.clone(), run.clone()));
        let vouched_until = claims["exp"].as_f64().map(|it| it as u64);
        let sign = |caller: &Caller, has_more_groups| {
            let (caller, id, renewer) = (caller.clone(), id.clone(), renewer.clone());
            let session =
                Session { caller, has_more_groups, losses, times_shut_out, id, vouched_until, renewer };
            self.sign(&purpose_of_sessions(now), self.options.session, session)
        };
        let has_more_groups = sign(&caller, false)?.len() > MAX_TOKEN_BYTES;
        if has_more_groups {
            let named: BTreeSet<_> = now.access.grantees().collect();
            caller.groups.retain(|group| {
                self.has_group(group) || named.contains(group) || named.contains(&format!("group:{group}"))
            });
        }
        match sign(&caller, has_more_groups)? {
            session if session.len() <= MAX_TOKEN_BYTES => {
                self.renewals.keep(&self.identity(claims)?, renewal, id, self.options.session);
                Ok((caller, session))
            }
            _ => Err(Error::user(Code::TooLarge, "you are in too many groups; have the provider send fewer")),
        }
    }

    fn has_untold_groups(&self, claims: &Value) -> bool {
        let claim = &self.options.groups_claim;
        claims[claim].is_null()
            && (claims[HAS_UNTOLD_GROUPS] == true || !claims["_claim_names"][claim].is_null())
    }

    /// Somebody whose groups the provider has not told gets none of their rights, and must not be rid of their limits either.
    fn require_no_escape(
        &self,
        claims: &Value,
        caller: &Caller,
        access: &Access,
        users: &TokenUsers,
    ) -> Result<()> {
        let would_limit = |(grantee, setting): &(String, Setting)| {
            let groups = vec![grantee.strip_prefix(GROUP).unwrap_or(grantee).into()];
            let limit_of = |it: &Caller| it.setting(access, *setting).unwrap_or(f64::INFINITY);
            let member = self.apart_from(users, Caller { groups, ..caller.clone() });
            matches!(setting, Setting::MaxQueries | Setting::StatementTimeout)
                && member.is_ok_and(|member| limit_of(&member) < limit_of(caller))
        };
        if self.has_untold_groups(claims) && access.settings.keys().any(would_limit) {
            return Err(refused("the provider did not tell your groups, and some groups have limits here"));
        }
        Ok(())
    }

    /// Keeps the provider's user from passing for a token's. Tokens are issued at any time, so this is asked at every request.
    pub fn apart_from(&self, users: &TokenUsers, mut caller: Caller) -> Result<Caller> {
        // Views, saved queries and running ones belong to a name, so a namesake would have those of a token's user.
        let name = &caller.name;
        let is_named = self.options.roles.iter().any(|(to, _)| to.strip_prefix("user:") == Some(name));
        if caller.needs_prefix && !is_named && users.contains_key(name) {
            let advice = format!("if that is you, ask for user:{name} to be named in --oidc-role");
            return Err(Error::user(
                Code::Forbidden,
                format!("{name} is the name of a token's user; {advice}"),
            ));
        }
        // A group that somebody has named after a token's user must not have that user's grants.
        let is_only_a_user = |name: &str| users.get(name).is_some_and(|grantees| grantees.contains(name));
        caller.groups.retain(|group| self.has_group(group) || !is_only_a_user(group));
        Ok(caller)
    }

    /// One that has a former group has ended. Taking only that group from it could lift the group's limits.
    pub fn session(&self, token: &str, coordinator: &Coordinator) -> Option<Caller> {
        let now = coordinator.catalog.known();
        let Session { mut caller, has_more_groups, losses, times_shut_out, id, vouched_until, renewer } =
            self.open(&purpose_of_sessions(&now), token)?;
        let is_running = |(name, run): (String, String)| {
            now.coordinators.contains_key(&name) && !coordinator.is_revoked(&run, &now.people)
        };
        if now.people.times_shut_out(&login_name(&caller.name)) > times_shut_out
            || vouched_until.is_some_and(|until| until < get_current_timestamp())
                && !renewer.is_some_and(is_running)
            || coordinator.is_revoked(&id, &now.people)
        {
            return None;
        }
        if has_more_groups {
            let named = coordinator.named_groups_of(&caller.name);
            caller.groups = caller.groups.into_iter().chain(named).unique().collect();
        }
        Some(from_provider(caller)).filter(|caller| !coordinator.has_former_groups(caller, losses))
    }

    /// Whether a role is given to a group of this name.
    pub fn has_group(&self, name: &str) -> bool {
        let is_it =
            |to: &str| to.strip_prefix("group:").map_or(to == name && !to.contains('@'), |to| to == name);
        self.options.roles.iter().any(|(to, _)| is_it(to))
    }

    /// The tokens that a grant is good for.
    async fn redeem<'a>(&'a self, mut form: Vec<(&str, &'a str)>, provider: &Discovery) -> Result<Value> {
        let OidcOptions { client_id, client_secret, .. } = &self.options;
        // OAuth has both parts encoded as in a form, unlike HTTP's own Basic scheme.
        let encoded = |text: &str| String::from_iter(url::form_urlencoded::byte_serialize(text.as_bytes()));
        let mut request = self.http.post(require_tls(&provider.token_endpoint)?);
        match client_secret {
            Some(secret) => request = request.basic_auth(encoded(client_id), Some(encoded(secret))),
            None => form.push(("client_id", client_id)),
        }
        ask(request.form(&form)).await
    }

    /// The claims of an ID token.
    async fn verify(&self, token: &str, provider: &Discovery) -> Result<Value> {
        let client_id = &self.options.client_id;
        let invalid = |error| refused(&format!("the provider's ID token is not valid ({error})"));
        let header = jsonwebtoken::decode_header(token).map_err(invalid)?;
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["exp", "iss", "aud", "sub"]);
        validation.validate_nbf = true;
        validation.set_issuer(&[&provider.issuer]);
        validation.set_audience(&[client_id]);
        let published: Value = ask(self.http.get(require_tls(&provider.jwks_uri)?)).await?;
        let keys =
            published["keys"].as_array().into_iter().flatten().filter_map(|key| Jwk::deserialize(key).ok());
        let mut outcome = Err(refused("the provider publishes no key for its ID token"));
        for key in keys.filter(|key| !matches!(key.algorithm, AlgorithmParameters::OctetKey(_))) {
            if outcome.is_err() && (header.kid.is_none() || header.kid == key.common.key_id) {
                let decoded = DecodingKey::from_jwk(&key)
                    .and_then(|key| jsonwebtoken::decode(token, &key, &validation));
                outcome = decoded.map(|decoded| decoded.claims).map_err(invalid);
            }
        }
        let claims: Value = outcome?;
        if !claims["azp"].is_null() && claims["azp"] != **client_id {
            return Err(refused("the provider's ID token was issued to another client"));
        }
        Ok(claims)
    }

    async fn discover(&self) -> Result<Discovery> {
        let issuer = self.options.issuer.trim_end_matches('/');
        let provider: Discovery =
            ask(self.http.get(format!("{issuer}/.well-known/openid-configuration"))).await?;
        if provider.issuer.trim_end_matches('/') != issuer {
            return Err(refused(&format!("the provider at {issuer} calls itself {}", provider.issuer)));
        }
        Ok(provider)
    }

    fn sign(&self, purpose: &str, life: Duration, content: impl Serialize) -> Result<String> {
        let signed = Signed { aud: purpose.into(), exp: get_current_timestamp() + life.as_secs(), content };
        jsonwebtoken::encode(&Header::default(), &signed, &EncodingKey::from_secret(&self.key))
            .map_err(Error::bug)
    }

    fn open<T: DeserializeOwned>(&self, purpose: &str, token: &str) -> Option<T> {
        let mut validation = Validation::default();
        validation.leeway = 0;
        validation.set_audience(&[purpose]);
        let opened =
            jsonwebtoken::decode::<Signed<T>>(token, &DecodingKey::from_secret(&self.key), &validation);
        Some(opened.ok()?.claims.content)
    }
}

impl OidcOptions {
    fn name<'a>(&self, claims: &'a Value) -> Result<&'a str> {
        let claim = &self.name_claim;
        let name = claims[claim].as_str().filter(|name| !name.is_empty());
        let name =
            name.ok_or_else(|| refused(&format!("the provider gave no {claim}; see --oidc-name-claim")))?;
        // Some providers write it as text. Those that keep a company's own directory leave it out.
        let is_verified = claims
            .get("email_verified")
            .map(|said| *said == true || said.as_str().is_some_and(|text| text.eq_ignore_ascii_case("true")));
        match claim.as_str() {
            "email" if is_verified == Some(false) => {
                Err(refused(&format!("the provider has not verified {name}")))
            }
            "email" if is_verified.is_none() && !self.trusts_email => {
                let advice =
                    "if its users cannot choose their addresses, the coordinators need --oidc-trust-email";
                Err(Error::user(
                    Code::Unauthenticated,
                    format!("the provider does not say that it has verified {name}; {advice}"),
                ))
            }
            // It could be a group's name, or a token's.
            "email" if !name.contains('@') => Err(refused(&format!("{name} is not an address"))),
            _ => Ok(name),
        }
    }

    fn identity(&self, claims: &Value) -> Result<Caller> {
        let name = self.name(claims)?;
        // Some providers write a lone group with no list around it.
        let groups = &claims[&self.groups_claim];
        let groups = groups.as_array().map_or(std::slice::from_ref(groups), Vec::as_slice).iter();
        let groups = groups.filter_map(|group| Some(group.as_str()?.into())).collect();
        Ok(from_provider(Caller { groups, ..Caller::new(name, Role::Reader) }))
    }

    fn role_of(&self, caller: &Caller) -> Option<Role> {
        self.roles.iter().filter(|(grantee, _)| caller.is(grantee)).map(|(_, role)| *role).max()
    }

    fn caller(&self, claims: &Value) -> Result<Caller> {
        let caller = self.identity(claims)?;
        let name = &caller.name;
        let role = self.role_of(&caller).ok_or_else(|| {
            let advice = "ask whoever runs the cluster to name one of your groups in --oidc-role";
            Error::user(Code::Forbidden, format!("{name} has no role here; {advice}"))
        })?;
        Ok(Caller { role, ..caller })
    }
}

/// Flags that are put back give the old key again, but never the old purpose.
fn purpose_of_sessions(now: &Snapshot) -> String {
    format!("session {}", now.people.terms.map_or(0, |terms| terms.changes))
}

/// Adds the claims that the ID token lacks.
fn add_user_info(claims: &mut Value, info: Value) -> Result<()> {
    if info["sub"] != claims["sub"] {
        return Err(refused("the provider's UserInfo is of another user"));
    }
    // Each source's word that an address is verified holds only for its own address.
    if claims["email"].is_null() || claims["email"] == info["email"] && claims["email_verified"].is_null() {
        claims["email_verified"] = info["email_verified"].clone();
    }
    let (Value::Object(claims), Value::Object(info)) = (claims, info) else { return Ok(()) };
    claims.retain(|_, value| !value.is_null());
    for (name, value) in info.into_iter().filter(|(name, _)| name != "email_verified") {
        claims.entry(name).or_insert(value);
    }
    Ok(())
}

/// Nobody here knows all the provider's groups, so any name but an address could be one.
fn from_provider(caller: Caller) -> Caller {
    Caller { needs_prefix: !caller.name.contains('@'), issuer: Issuer::Provider, ..caller }
}

async fn ask<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    let away =
        |error: reqwest::Error| Error::transient(Code::Unavailable, format!("the provider fails: {error}"));
    let reply = request.send().await.map_err(away)?;
    let is_busy = [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(&reply.status());
    if reply.status().is_client_error() && !is_busy {
        let (status, complaint) = (reply.status(), reply.json::<Value>().await.unwrap_or_default());
        return Err(refused(&format!("the provider answered {status} {}", complaint["error"])));
    }
    reply.error_for_status().map_err(away)?.json().await.map_err(away)
}

fn require_tls(url: &str) -> Result<Url> {
    let is_safe = |url: &Url| {
        url.scheme() == "https" || matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"))
    };
    let unsafe_url = || Error::user(Code::BadSettings, format!("the provider needs an https URL, not {url}"));
    Url::parse(url).ok().filter(is_safe).ok_or_else(unsafe_url)
}

fn refused(why: &str) -> Error {
    Error::user(Code::Unauthenticated, format!("{why}; sign in again"))
}
