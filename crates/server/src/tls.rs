//! The certificate that clients are shown. With one, no client is served in the clear.
//!
//! A renewed certificate is shown from the next connection on. Its two files are not replaced in one step, so for as long as
//! they are unusable, or do not match, the last pair that did stays in use.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

pub struct Tls {
    /// The certificate chain's, and the key's.
    paths: [PathBuf; 2],
    current: Mutex<(FileVersions, TlsAcceptor)>,
    /// The last that could not be used. They are read again, since the fault may not be theirs.
    warned_of: Mutex<FileVersions>,
}

/// Each file's inode, length and time of change. That time also moves when its permissions are mended.
type FileVersions = [Option<(u64, u64, i64, i64)>; 2];

impl Tls {
    pub fn load(certificates: &Path, key: &Path) -> Result<Self> {
        let paths = [certificates.into(), key.into()];
        Ok(Self {
            current: Mutex::new((versions(&paths), read(&paths)?)),
            warned_of: Mutex::default(),
            paths,
        })
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        let (in_use, acceptor) = &mut *self.current.lock();
        let found = versions(&self.paths);
        if *in_use != found {
            match read(&self.paths) {
                Ok(renewed) => {
                    tracing::info!("clients are shown a new certificate");
                    (*in_use, *acceptor) = (found, renewed);
                }
                Err(error) if std::mem::replace(&mut *self.warned_of.lock(), found) != found => {
                    tracing::warn!(%error, "the earlier certificate stays in use")
                }
                Err(_) => {}
            }
        }
        acceptor.clone()
    }
}

fn versions(paths: &[PathBuf; 2]) -> FileVersions {
    paths
        .each_ref()
        .map(|path| path.metadata().ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())))
}

fn read([certificates, key]: &[PathBuf; 2]) -> Result<TlsAcceptor> {
    let unusable = |path: &Path, why: &dyn std::error::Error| {
        Error::user(Code::BadCertificate, format!("cannot use {} for TLS: {why}", path.display()))
    };
    let chain = CertificateDer::pem_file_iter(certificates).and_then(Iterator::collect);
    let chain = chain.map_err(|error| unusable(certificates, &error))?;
    let private = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, &error))?;
    #[expect(deprecated, reason = "ring builds without CMake; it lacks only post-quantum key exchange")]
    let mut config =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private))
            .map_err(|error| unusable(certificates, &error))?;
    config.alpn_protocols = ["h2", "http/1.1", "postgresql"].map(Vec::from).into();
    Ok(Arc::new(config).into())
}
