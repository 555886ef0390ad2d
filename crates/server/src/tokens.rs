//! Who is asking. A token is a random secret, and the tokens file holds one line for each:
//!
//! ```text
//! NAME ROLE SHA-256-OF-THE-SECRET GROUP... # A COMMENT
//! ```
//!
//! Only hashes are stored and compared, so neither the file nor the time that a lookup takes gives a secret
//! away. The file is read again whenever it changes: issuing a token, or deleting its line, needs no restart.

use std::collections::{HashMap, HashSet};
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ballpark_catalog::Viewer;
use ballpark_cluster::{Caller, Role, TokenUsers};
use ballpark_error::{Error, Result};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

const ROLES: [(&str, Role); 3] = [("reader", Role::Reader), ("loader", Role::Loader), ("admin", Role::Admin)];

pub struct Tokens {
    path: PathBuf,
    known: Mutex<Known>,
}

struct Known {
    edition: Edition,
    callers: HashMap<String, Caller>,
    users: Arc<TokenUsers>,
}

/// A file's inode, its length, and when it last changed in any way. Unlike its time of modification, no copy can keep that.
type Edition = (u64, u64, i64, i64);

impl Tokens {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self { path: path.into(), known: Mutex::new(read(path)?) })
    }

    /// Adds a token to the file, which is created if need be, and returns its secret.
    pub fn issue(path: &Path, name: &str, role: Role, groups: &[String]) -> Result<String> {
        let is_word =
            |word: &str| !(word.is_empty() || word.starts_with('#') || word.contains(char::is_whitespace));
        if !is_word(name) || !groups.iter().all(|group| is_word(group)) {
            return Err(Error::user("bad_request", "the name of a token, or of a group, is one word"));
        }
        let secret = format!("bp_{:032x}", rand::random::<u128>());
        let (role, _) = ROLES.iter().find(|(_, listed)| *listed == role).expect("every role has a name");
        let mut file = OpenOptions::new().create(true).read(true).append(true).mode(0o600).open(path)?;
        // An editor may have left the last line open, and two entries on one line would lock everybody out.
        let is_open = io::read_to_string(&file)?.ends_with(|last| last != '\n');
        let start = if is_open { "\n" } else { "" };
        let groups: String = groups.iter().flat_map(|group| [" ", group]).collect();
        let (line, length) =
            (format!("{start}{name} {role} {}{groups}\n", hash(&secret)), file.metadata()?.len());
        // So would the part of a line that a full disk has taken.
        file.write_all(line.as_bytes()).or_else(|error| file.set_len(length).and(Err(error)))?;
        file.sync_all()?;
        ballpark_storage::sync_name(path)?;
        Ok(secret)
    }

    pub(crate) fn users(&self) -> Result<Arc<TokenUsers>> {
        let mut known = self.known.lock();
        self.refresh(&mut known)?;
        Ok(known.users.clone())
    }

    pub(crate) fn hashes(&self) -> Result<HashSet<String>> {
        let mut known = self.known.lock();
        self.refresh(&mut known)?;
        Ok(known.callers.keys().cloned().collect())
    }

    /// `is_revoked` is asked about the token's hash.
    pub(crate) fn authenticate(&self, secret: &str, is_revoked: impl Fn(&str) -> bool) -> Result<Caller> {
        let mut known = self.known.lock();
        self.refresh(&mut known)?;
        let hash = hash(secret);
        let caller = known.callers.get(&hash).filter(|_| !is_revoked(&hash)).cloned();
        caller
            .ok_or_else(|| Error::user("unauthenticated", "the token is missing, wrong, expired or revoked"))
    }

    fn refresh(&self, known: &mut Known) -> Result<()> {
        if edition(&self.path).ok() != Some(known.edition) {
            // A file that cannot be read lets nobody in: the edit that broke it may have been a revocation.
            *known = read(&self.path).map_err(|error| {
                tracing::error!(%error, "no token is accepted until the tokens file is mended");
                Error::transient("unavailable", "this coordinator cannot read its tokens file; see its log")
            })?;
        }
        Ok(())
    }
}

pub fn parse_role(word: &str) -> Result<Role> {
    let role = ROLES.iter().find(|(name, _)| *name == word).map(|(_, role)| *role);
    role.ok_or_else(|| Error::user("bad_request", format!("a role is reader, loader or admin, not '{word}'")))
}

fn hash(secret: &str) -> String {
    format!("{:x}", Sha256::digest(secret))
}

fn edition(path: &Path) -> io::Result<Edition> {
    let metadata = fs::metadata(path)?;
    Ok((metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
}

fn read(path: &Path) -> Result<Known> {
    let unreadable = |error| Error::from(error).during(format!("reading the tokens in {}", path.display()));
    let edition = edition(path).map_err(unreadable)?;
    let mut callers = HashMap::new();
    for (at, line) in fs::read_to_string(path).map_err(unreadable)?.lines().enumerate() {
        let place = || format!("{}, line {}", path.display(), at + 1);
        match line.split_whitespace().take_while(|word| !word.starts_with('#')).collect::<Vec<_>>()[..] {
            [] => {}
            [name, role, hash, ref groups @ ..] => {
                let role = parse_role(role).map_err(|error| error.during(place()))?;
                let groups = groups.iter().map(|group| group.to_string()).collect();
                callers.insert(hash.to_owned(), Caller { groups, ..Caller::new(name, role) });
            }
            _ => {
                return Err(Error::user("bad_request", "expected NAME ROLE HASH, and then any groups")
                    .during(place()));
            }
        }
    }
    let groups: HashSet<_> = callers.values().flat_map(|it| it.groups.clone()).collect();
    let mut users = TokenUsers::new();
    for caller in callers.values_mut() {
        caller.needs_prefix = groups.contains(&caller.name) && !caller.name.contains('@');
        users.entry(caller.name.clone()).or_default().extend(caller.grantees());
    }
    Ok(Known { edition, callers, users: users.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_are_issued_and_revoked_without_reopening() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tokens");
        let first = Tokens::issue(&path, "ada", Role::Admin, &[]).unwrap();
        let tokens = Tokens::open(&path).unwrap();
        let second = Tokens::issue(&path, "bo", Role::Reader, &[]).unwrap();
        assert_eq!(tokens.authenticate(&first, |_| false).unwrap().name, "ada");
        assert_eq!(tokens.authenticate(&second, |_| false).unwrap().role, Role::Reader);

        let text = fs::read_to_string(&path).unwrap();
        assert!(!text.contains(&first));
        assert!(tokens.authenticate(&hash(&first), |_| false).is_err());
        fs::write(&path, format!("# {text}")).unwrap();
        assert_eq!(tokens.authenticate(&first, |_| false).unwrap_err().code, "unauthenticated");
        assert!(tokens.authenticate(&second, |_| false).is_ok());

        fs::write(&path, "nonsense").unwrap();
        assert!(tokens.authenticate(&second, |_| false).is_err());
    }

    #[test]
    fn a_token_is_issued_on_a_line_of_its_own() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("ada admin {}", hash("secret"))).unwrap();
        let issued = Tokens::issue(file.path(), "bo", Role::Reader, &[]).unwrap();
        let tokens = Tokens::open(file.path()).unwrap();
        assert!(
            tokens.authenticate("secret", |_| false).is_ok()
                && tokens.authenticate(&issued, |_| false).is_ok()
        );
    }
}
