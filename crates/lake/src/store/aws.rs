//! S3's settings and credentials, found as AWS's own tools find them: in the environment first, then in the profile's
//! files, and then from the machine's role. The stores' client renews a role's credentials, and [`Profile`] those in files.

use std::sync::Arc;

use async_trait::async_trait;
use ini::Ini;
use itertools::Itertools;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequest;
use parking_lot::Mutex;

const TOKEN_HEADER: &str = "x-amz-security-token";

/// Returns the profile too, if that is where the credentials come from.
pub fn builder() -> (AmazonS3Builder, Option<Arc<Profile>>) {
    use AmazonS3ConfigKey::{AccessKeyId, Endpoint, Region};
    let (mut builder, files) = (AmazonS3Builder::from_env(), ProfileFiles::read());
    for (key, name) in [(Region, "region"), (Endpoint, "endpoint_url")] {
        if let (None, Some(value)) = (builder.get_config_value(&key), files.setting(name)) {
            builder = builder.with_config(key, value);
        }
    }
    let credential = files.credential().filter(|_| builder.get_config_value(&AccessKeyId).is_none());
    let profile = credential.map(|first| Arc::new(Profile { latest: Mutex::new(first.into()) }));
    if let Some(profile) = &profile {
        builder = builder.with_credentials(profile.clone());
    }
    // Whoever names a plain endpoint has chosen it.
    let endpoints = [builder.get_config_value(&Endpoint), variable("AWS_ENDPOINT_URL_S3")];
    let is_plain = endpoints.iter().flatten().any(|endpoint| endpoint.starts_with("http://"));
    (if is_plain { builder.with_allow_http(true) } else { builder }, profile)
}

/// Credentials that another program may renew at any time. Their files are read for each request, which costs far less
/// than the request does.
#[derive(Debug)]
pub struct Profile {
    /// It serves while the files are being rewritten.
    latest: Mutex<Arc<AwsCredential>>,
}

impl Profile {
    fn current(&self) -> Arc<AwsCredential> {
        let mut latest = self.latest.lock();
        if let Some(credential) = ProfileFiles::read().credential() {
            *latest = credential.into();
        }
        latest.clone()
    }

    /// Signs a request again if the profile no longer has the credentials that it bears. Returns whether it did.
    pub fn sign_if_renewed(&self, request: &mut HttpRequest) -> bool {
        let header = |name: &str| Some(request.headers().get(name)?.to_str().ok()?.to_owned());
        let (authorization, current) = (header("authorization").unwrap_or_default(), self.current());
        let scope = authorization.split_once("Credential=").and_then(|(_, it)| it.split('/').next_tuple());
        let Some((key_id, _date, region, service)) = scope else { return false };
        if key_id == current.key_id && header(TOKEN_HEADER) == current.token {
            return false;
        }
        // The body's hash is in hexadecimal, unless the body is not signed.
        let hash = header("x-amz-content-sha256").unwrap_or_default();
        let byte = |at: usize| u8::from_str_radix(hash.get(at..at + 2)?, 16).ok();
        let hash: Option<Vec<u8>> = (0..hash.len()).step_by(2).map(byte).collect();
        request.headers_mut().remove(TOKEN_HEADER);
        AwsAuthorizer::new(&current, service, region)
            .with_sign_payload(hash.is_some())
            .authorize(request, hash.as_deref());
        true
    }
}

#[async_trait]
impl CredentialProvider for Profile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.current())
    }
}

struct ProfileFiles(Vec<Ini>);

impl ProfileFiles {
    fn read() -> Self {
        let files = [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")];
        let read = |(named_by, usual)| {
            let path = variable(named_by).or_else(|| Some(format!("{}/.aws/{usual}", variable("HOME")?)))?;
            Ini::load_from_file_noescape(path).ok()
        };
        Self(files.into_iter().filter_map(read).collect())
    }

    fn setting(&self, name: &str) -> Option<String> {
        let profile = variable("AWS_PROFILE").unwrap_or("default".into());
        let sections = [profile.clone(), format!("profile {profile}")];
        let mut places = self.0.iter().cartesian_product(sections);
        places.find_map(|(file, section)| file.get_from(Some(section), name)).map(String::from)
    }

    fn credential(&self) -> Option<AwsCredential> {
        Some(AwsCredential {
            key_id: self.setting("aws_access_key_id")?,
            secret_key: self.setting("aws_secret_access_key")?,
            token: self.setting("aws_session_token"),
        })
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok()
}
