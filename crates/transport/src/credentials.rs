//! Who may talk to a node. A worker runs whatever it is sent, so both ends of every link prove that
//! they belong to the cluster, with a certificate signed by the cluster's own authority.
//!
//! Certificates name the cluster and not a machine: addresses change, and all nodes trust each other
//! equally. The authority's key is forgotten once it has signed, so it cannot leak.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use ballpark_error::{Error, Result};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ED25519,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

#[derive(Clone)]
pub struct Credentials {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Credentials {
    /// The name that a node's certificate must carry, whatever its address.
    pub const NAME: &str = "ballpark";
    /// The PEM files in a credentials folder.
    pub const AUTHORITY_FILE: &str = "authority.pem";
    pub const CERTIFICATE_FILE: &str = "node.pem";
    pub const KEY_FILE: &str = "node.key";

    /// Makes a new cluster's credentials in `dir`, in place of any that are there.
    pub fn generate(dir: impl AsRef<Path>) -> Result<Self> {
        Self::generate_for(dir, &[])
    }

    /// The same, with a certificate that also names `hosts`, for programs that check addresses.
    pub fn generate_for(dir: impl AsRef<Path>, hosts: &[String]) -> Result<Self> {
        let dir = dir.as_ref();
        fs::create_dir_all(dir)?;
        for (name, pem) in issue(hosts).map_err(Error::bug)? {
            let mut options = OpenOptions::new();
            let mut file =
                options.write(true).create(true).truncate(true).mode(0o600).open(dir.join(name))?;
            file.write_all(pem.as_bytes())?;
            file.sync_all()?;
        }
        fs::File::open(dir)?.sync_all()?;
        Self::load(dir)
    }

    pub fn load(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = dir.as_ref();
        Self::read(dir).map_err(|error| {
            let files = [Self::AUTHORITY_FILE, Self::CERTIFICATE_FILE, Self::KEY_FILE].join(", ");
            let advice = format!("copy {files} there from another node of the cluster");
            Error::user(
                "bad_credentials",
                format!("cannot use the credentials in {}: {error}; {advice}", dir.display()),
            )
        })
    }

    fn read(dir: &Path) -> Result<Self, Box<dyn std::error::Error>> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(dir.join(Self::AUTHORITY_FILE))?)?;
        let roots = Arc::new(roots);
        let chain = CertificateDer::pem_file_iter(dir.join(Self::CERTIFICATE_FILE))?;
        let chain = chain.collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_file(dir.join(Self::KEY_FILE))?;
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without CMake")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.alpn_protocols = vec![b"h2".to_vec()];
        // Sessions are remembered by name, and every node has the same one.
        client.resumption = rustls::client::Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.alpn_protocols = client.alpn_protocols.clone();
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}

/// The name and text of each file. The loopback names are for a local catalog, which checks addresses.
/// Keys are Ed25519, whose handshakes are the cheapest: a coordinator may make a thousand at once.
fn issue(hosts: &[String]) -> Result<[(&'static str, String); 3], rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Ballpark cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate_for(&PKCS_ED25519)?)?;

    let names = [Credentials::NAME, "localhost", "127.0.0.1"].map(String::from);
    let mut node = CertificateParams::new([&names, hosts].concat())?;
    node.distinguished_name.push(DnType::CommonName, Credentials::NAME);
    node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    node.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate_for(&PKCS_ED25519)?;

    Ok([
        (Credentials::AUTHORITY_FILE, authority.pem()),
        (Credentials::CERTIFICATE_FILE, node.signed_by(&key, &authority)?.pem()),
        (Credentials::KEY_FILE, key.serialize_pem()),
    ])
}
