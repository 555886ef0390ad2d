//! A coordinator's flags for signing in through OpenID Connect.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_server::{OidcOptions, Role, parse_role};

use super::credentials::coordinators_key;

#[derive(clap::Args)]
#[command(next_help_heading = "Signing in through OpenID Connect")]
pub struct OidcFlags {
    // Lets people sign in with their company's accounts, with no token handed out (nothing was measured). Off
    // because it needs a provider. Turn it on when more people share a cluster than tokens suit. See
    // journal/grants-and-history.md.
    /// The provider's URL. Register CONSOLE-URL/signed-in with it, as the address to come back to
    #[arg(long, env = "BALLPARK_OIDC_ISSUER", requires_all = ["oidc_client_id", "oidc_role"])]
    oidc_issuer: Option<String>,
    #[arg(long, env = "BALLPARK_OIDC_CLIENT_ID", requires = "oidc_issuer")]
    oidc_client_id: Option<String>,
    /// A file that holds the client's secret, if the provider issued one
    #[arg(long, env = "BALLPARK_OIDC_SECRET_FILE")]
    oidc_secret_file: Option<PathBuf>,
    /// Who may sign in, with commas: pricing=reader,ada@example.com=admin. A name without an @ is a group's,
    /// unless it is written user:NAME, and one with an @ is a user's, unless group:NAME. `public` is whoever the provider knows
    #[arg(long, env = "BALLPARK_OIDC_ROLE", value_delimiter = ',', value_parser = parse_grant)]
    oidc_role: Vec<(String, Role)>,
    #[arg(long, env = "BALLPARK_OIDC_SCOPES", default_value = "openid email profile")]
    oidc_scopes: String,
    /// The claim that names a user. It must be one that users cannot choose
    #[arg(long, env = "BALLPARK_OIDC_NAME_CLAIM", default_value = "email")]
    oidc_name_claim: String,
    // Lets in the users of a provider that sends no such claim, which has no gain to measure. Off because
    // whoever can choose an admin's address there becomes that admin. Turn it on for a company's own
    // directory. See journal/bugs/s18-no-word-on-the-address.md.
    /// Believe an address though the provider sends no email_verified. Only if its users cannot choose their addresses
    #[arg(long, env = "BALLPARK_OIDC_TRUST_EMAIL")]
    oidc_trust_email: bool,
    #[arg(long, env = "BALLPARK_OIDC_GROUPS_CLAIM", default_value = "groups")]
    oidc_groups_claim: String,
    /// For how long a sign-in lasts
    #[arg(long, env = "BALLPARK_OIDC_SESSION_SECONDS", default_value_t = 12 * 3600)]
    oidc_session_seconds: u32,
    /// The PEM certificate of a private authority that signed the provider's
    #[arg(long, env = "BALLPARK_OIDC_CA")]
    oidc_ca: Option<PathBuf>,
}

impl OidcFlags {
    pub fn options(&self, credentials: &Path) -> Result<Option<OidcOptions>> {
        let Some((issuer, client_id)) = self.oidc_issuer.clone().zip(self.oidc_client_id.clone()) else {
            return Ok(None);
        };
        let read = |path: &PathBuf| {
            std::fs::read_to_string(path).map_err(|error| Error::from(error).during(path.display()))
        };
        Ok(Some(OidcOptions {
            issuer,
            client_id,
            client_secret: self
                .oidc_secret_file
                .as_ref()
                .map(read)
                .transpose()?
                .map(|text| text.trim().into()),
            scopes: self.oidc_scopes.clone(),
            name_claim: self.oidc_name_claim.clone(),
            groups_claim: self.oidc_groups_claim.clone(),
            trusts_email: self.oidc_trust_email,
            roles: self.oidc_role.clone(),
            session: Duration::from_secs(self.oidc_session_seconds.into()),
            authority: self.oidc_ca.as_ref().map(read).transpose()?.map(String::into_bytes),
            secret: coordinators_key(credentials)?,
        }))
    }
}

fn parse_grant(text: &str) -> Result<(String, Role)> {
    let (grantee, role) =
        text.rsplit_once('=').ok_or_else(|| Error::user(Code::BadSettings, "write GROUP=ROLE"))?;
    Ok((grantee.into(), parse_role(role)?))
}
