//! `ballpark credentials`: everything secret that a new cluster needs, in one folder.
//!
//! ```text
//! authority.pem  node.pem  node.key    for every node
//! tokens                               for coordinators: the hashes of the clients' tokens
//! catalog/                             for coordinators and catalog members
//! ```
//!
//! The catalog has an authority of its own, so a worker's key does not open it. That key is also what makes a node a
//! coordinator to the others, so the first `authority.pem` lists both authorities.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};

use ballpark_catalog::EtcdAccess;
use ballpark_cluster::Role;
use ballpark_error::{Code, Error, Result};
use ballpark_server::Tokens;
use ballpark_transport::Credentials;
use serde::{Deserialize, Serialize};

pub(super) const CATALOG_FOLDER: &str = "catalog";

#[derive(clap::Args)]
pub struct CredentialsCommand {
    /// The folder to make
    #[arg(long)]
    pub dir: PathBuf,
    /// The names or addresses of the catalog members' machines, with commas. Loopback is always included
    #[arg(long, value_delimiter = ',')]
    pub catalog_hosts: Vec<String>,
}

/// A first token for each role.
#[derive(Clone, Serialize, Deserialize)]
pub struct FirstTokens {
    pub admin: String,
    pub loader: String,
    pub reader: String,
}

impl CredentialsCommand {
    pub fn run(self) -> Result<()> {
        if self.dir.join(Credentials::KEY_FILE).exists() {
            let message = format!("{} holds credentials already; name a new folder", self.dir.display());
            return Err(Error::user(Code::BadSettings, message));
        }
        let tokens = self.generate()?;
        eprintln!("The credentials are in {}. These tokens are not shown again:", self.dir.display());
        println!("{}", serde_json::to_string_pretty(&tokens).map_err(Error::bug)?);
        Ok(())
    }

    pub fn generate(&self) -> Result<FirstTokens> {
        Credentials::generate(&self.dir)?;
        let hosts =
            Vec::from_iter(self.catalog_hosts.iter().map(|host| host.trim_matches(['[', ']']).into()));
        Credentials::generate_for(self.dir.join(CATALOG_FOLDER), &hosts)?;
        let mut authorities =
            OpenOptions::new().append(true).open(self.dir.join(Credentials::AUTHORITY_FILE))?;
        authorities.write_all(&fs::read(self.dir.join(CATALOG_FOLDER).join(Credentials::AUTHORITY_FILE))?)?;
        authorities.sync_all()?;
        let issue = |name, role| Tokens::issue(&self.dir.join("tokens"), name, role, &[]);
        Ok(FirstTokens {
            admin: issue("admin", Role::Admin)?,
            loader: issue("loader", Role::Loader)?,
            reader: issue("reader", Role::Reader)?,
        })
    }
}

/// The catalog's key, which every coordinator has. The secret in the catalog's log will not do: workers mirror it.
pub(super) fn coordinators_key(credentials: &Path) -> Result<String> {
    Ok(catalog_access(credentials, Vec::new())?.key.trim().into())
}

pub fn catalog_access(credentials: &Path, members: Vec<String>) -> Result<EtcdAccess> {
    let read = |file| {
        let path = credentials.join(CATALOG_FOLDER).join(file);
        fs::read_to_string(&path)
            .map_err(|error| Error::user(Code::BadCredentials, format!("{}: {error}", path.display())))
    };
    Ok(EtcdAccess {
        members,
        authority: read(Credentials::AUTHORITY_FILE)?,
        certificate: read(Credentials::CERTIFICATE_FILE)?,
        key: read(Credentials::KEY_FILE)?,
    })
}
