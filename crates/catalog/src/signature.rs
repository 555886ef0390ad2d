//! Telling what a coordinator wrote from what a worker has made up.
//!
//! A catalog takes records from the workers' mirrors, so each ends in a signature of itself and of its place in the log.
//! Readers that do not look for it pass over it.

use ballpark_error::Result;
use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::history::{record_of, verified};

const SIGNATURE_BYTES: usize = 32;
/// A large entry is dear to store again each time that it loses a race, so its signature serves for a run of versions.
pub(crate) const LARGE_BYTES: usize = 64 << 10;
const RUN: u64 = 16;

/// Holds a key that only coordinators have.
#[derive(Clone)]
pub struct Signer(Hmac<Sha256>);

#[derive(Clone, Copy)]
pub(crate) enum Place {
    Entry(u64),
    Checkpoint(u64),
}

impl Signer {
    pub fn new(key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("a key may have any length"))
    }

    /// A signature is good only for its `purpose`.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> [u8; SIGNATURE_BYTES] {
        self.over(purpose, message).finalize().into_bytes().into()
    }

    pub fn has_signed(&self, purpose: &str, message: &[u8], signature: &[u8]) -> bool {
        self.over(purpose, message).verify_slice(signature).is_ok()
    }

    fn over(&self, purpose: &str, message: &[u8]) -> Hmac<Sha256> {
        self.0.clone().chain_update(purpose).chain_update([0]).chain_update(message)
    }

    pub(crate) fn signed_record(&self, place: Place, record: &[u8]) -> Result<Vec<u8>> {
        let body = verified(record)?;
        Ok(record_of(&[body, &self.sign(&place.purpose(body), body)].concat()))
    }

    pub(crate) fn has_signed_record(&self, place: Place, record: &[u8]) -> bool {
        let parts = verified(record).ok().and_then(<[u8]>::split_last_chunk::<SIGNATURE_BYTES>);
        parts.is_some_and(|(body, signature)| self.has_signed(&place.purpose(body), body, signature))
    }
}

impl Place {
    fn purpose(self, body: &[u8]) -> String {
        match self {
            Self::Entry(version) if body.len() > LARGE_BYTES => format!("large entry {}", version / RUN),
            Self::Entry(version) => format!("entry {version}"),
            Self::Checkpoint(version) => format!("checkpoint {version}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{decode, encode};

    #[test]
    fn a_signature_holds_only_for_its_key_and_its_place_and_hides_from_readers() {
        let (ours, plain) = (Signer::new(b"ours"), encode(&"a change").unwrap());
        let signed = ours.signed_record(Place::Entry(7), &plain).unwrap();
        assert_eq!(decode::<String>(&signed).unwrap(), "a change");
        assert!(ours.has_signed_record(Place::Entry(7), &signed));
        assert!(!ours.has_signed_record(Place::Entry(7), &plain));
        assert!(!ours.has_signed_record(Place::Entry(8), &signed));
        assert!(!ours.has_signed_record(Place::Checkpoint(7), &signed));
        assert!(!Signer::new(b"theirs").has_signed_record(Place::Entry(7), &signed));
    }
}
