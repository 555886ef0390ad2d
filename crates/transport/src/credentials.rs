//! Who may talk to a node. A worker runs whatever it is sent, so both ends of every link prove that
//! they belong to the cluster, with a certificate signed by the cluster's own authority.
//!
//! Certificates name the cluster and not a machine: addresses change. The authority's key is forgotten once it
//! has signed, so it cannot leak.
//!
//! A coordinator asks with a certificate of a second authority, which no worker has. Most requests are taken only from
//! it: see [`Request::WORKERS_MAY_ASK`](crate::Request::WORKERS_MAY_ASK). It shows the same to those who ask for a coordinator.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ED25519,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

#[derive(Clone)]
pub struct Credentials {
    pub(crate) to_any_node: Dialling,
    pub(crate) to_a_coordinator: Dialling,
    pub(crate) server: Arc<ServerConfig>,
    coordinators: Arc<dyn ClientCertVerifier>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Asker {
    Worker,
    Coordinator,
}

/// Whom to trust, and which name to ask for.
pub(crate) type Dialling = (Arc<ClientConfig>, &'static str);

/// Asking for this name gets the certificate with which a node itself asks. It is the only other that all certificates carry.
const NAME_OF_ROLE: &str = "localhost";

#[derive(Debug)]
struct Certificates {
    of_any_node: Arc<CertifiedKey>,
    of_role: Arc<CertifiedKey>,
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(
            if hello.server_name() == Some(NAME_OF_ROLE) { &self.of_role } else { &self.of_any_node }.clone(),
        )
    }
}

type Failure = Box<dyn std::error::Error>;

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

    /// For nodes that are all alike, and may ask each other anything.
    pub fn load(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = dir.as_ref();
        let coordinators = authority_in(dir, 0).map_err(unusable(dir))?;
        Self::read(dir, dir, coordinators)
    }

    /// The coordinators' authority follows the nodes' own in its file. Credentials that were made before they had a role
    /// have it only in the folder of the coordinators' `own`.
    pub fn of_worker(dir: &Path, own: &Path) -> Result<Self> {
        authority_in(dir, 0).map_err(unusable(dir))?;
        let coordinators = authority_in(dir, 1).or_else(|_| authority_in(own, 0)).map_err(|_| {
            let message = format!(
                "{} does not say who may be a coordinator; append to it the file catalog/{} of a coordinator's credentials",
                dir.join(Self::AUTHORITY_FILE).display(),
                Self::AUTHORITY_FILE
            );
            Error::user(Code::BadCredentials, message)
        })?;
        Self::read(dir, dir, coordinators)
    }

    /// It answers like any node, and asks with the certificate in the folder of its `own`.
    pub fn of_coordinator(dir: &Path, own: &Path) -> Result<Self> {
        authority_in(dir, 0).map_err(unusable(dir))?;
        Self::read(dir, own, authority_in(own, 0).map_err(unusable(own))?)
    }

    /// Of a chain that the handshake has shown to be its asker's.
    pub(crate) fn holder_of(&self, chain: &[CertificateDer]) -> Asker {
        let verify = |(own, rest)| self.coordinators.verify_client_cert(own, rest, UnixTime::now());
        if matches!(chain.split_first().map(verify), Some(Ok(_))) {
            Asker::Coordinator
        } else {
            Asker::Worker
        }
    }

    fn read(dir: &Path, asking_with: &Path, coordinators: CertificateDer<'static>) -> Result<Self> {
        let asking = identity_in(asking_with).map_err(unusable(asking_with))?;
        Self::configure(dir, asking, coordinators).map_err(unusable(dir))
    }

    fn configure(
        dir: &Path,
        asking: Identity,
        coordinators: CertificateDer<'static>,
    ) -> Result<Self, Failure> {
        let (nodes, (chain, key)) = (authority_in(dir, 0)?, identity_in(dir)?);
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without CMake")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);

        let client_of = |authority| {
            let mut client = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots(&[authority])?)
                .with_client_auth_cert(asking.0.clone(), asking.1.clone_key())?;
            client.alpn_protocols = vec![b"h2".to_vec()];
            // Sessions are remembered by name, and every node has the same one.
            client.resumption = rustls::client::Resumption::disabled();
            Ok::<_, Failure>(Arc::new(client))
        };
        let (to_any_node, to_a_coordinator) =
            ((client_of(&nodes)?, Self::NAME), (client_of(&coordinators)?, NAME_OF_ROLE));
        let certificates = Certificates {
            of_any_node: CertifiedKey::from_der(chain, key, &provider)?.into(),
            of_role: CertifiedKey::from_der(asking.0, asking.1, &provider)?.into(),
        };

        let verifier = |roots| WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let (anyone, coordinators) =
            (verifier(roots(&[&nodes, &coordinators])?)?, verifier(roots(&[&coordinators])?)?);
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(anyone)
            .with_cert_resolver(Arc::new(certificates));
        server.alpn_protocols = [&to_any_node.0.alpn_protocols[..], &[crate::relay::ALPN.into()]].concat();
        server.send_tls13_tickets = 0;

        Ok(Self { to_any_node, to_a_coordinator, server: Arc::new(server), coordinators })
    }
}

type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

fn identity_in(dir: &Path) -> Result<Identity, Failure> {
    let chain = CertificateDer::pem_file_iter(dir.join(Credentials::CERTIFICATE_FILE))?;
    Ok((chain.collect::<Result<_, _>>()?, PrivateKeyDer::from_pem_file(dir.join(Credentials::KEY_FILE))?))
}

fn authority_in(dir: &Path, place: usize) -> Result<CertificateDer<'static>, Failure> {
    let mut all = CertificateDer::pem_file_iter(dir.join(Credentials::AUTHORITY_FILE))?;
    Ok(all.nth(place).ok_or("there is no authority")??)
}

fn roots(authorities: &[&CertificateDer<'static>]) -> Result<Arc<RootCertStore>, Failure> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|&authority| roots.add(authority.clone()))?;
    Ok(Arc::new(roots))
}

fn unusable(dir: &Path) -> impl Fn(Failure) -> Error {
    move |error| {
        let files =
            [Credentials::AUTHORITY_FILE, Credentials::CERTIFICATE_FILE, Credentials::KEY_FILE].join(", ");
        let advice = format!("copy {files} there from the same folder of another node of its kind");
        Error::user(
            Code::BadCredentials,
            format!("cannot use the credentials in {}: {error}; {advice}", dir.display()),
        )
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

    let names = [Credentials::NAME, "localhost", "127.0.0.1", "::1"].map(String::from);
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
