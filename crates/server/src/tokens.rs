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
use std::time::{Duration, Instant};

use ballpark_catalog::{Access, People, Setting, Viewer};
use ballpark_cluster::{Caller, Role, TokenUsers};
use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

const ROLES: [(&str, Role); 3] = [("reader", Role::Reader), ("loader", Role::Loader), ("admin", Role::Admin)];
/// A copy over the file empties it before the lines come. For so long, an empty file is taken to be in that state.
const COPY_TAKES: Duration = Duration::from_secs(2);

pub struct Tokens {
    path: PathBuf,
    known: Mutex<Known>,
}

struct Known {
    edition: Edition,
    found_empty: Option<Instant>,
    /// By their tokens' hashes.
    lines: HashMap<String, Caller>,
    /// What is left of those under these revocations.
    in_force: Option<(People, Arc<InForce>)>,
}

/// The file, without the rights that other coordinators' files have lost.
pub(crate) struct InForce {
    /// Each as their line has them, and as they are.
    callers: HashMap<String, (Caller, Caller)>,
    pub users: Arc<TokenUsers>,
}

impl InForce {
    fn new(lines: &HashMap<String, Caller>, is_revoked: impl Fn(&str) -> bool) -> Self {
        let (mut callers, mut users) = (HashMap::new(), TokenUsers::new());
        for (hash, line) in lines.iter().filter(|(hash, _)| !is_revoked(hash)) {
            let mut caller = line.clone();
            caller.groups.retain(|group| !is_revoked(&group_right(hash, group)));
            let roles = role_rights(hash, line.role).take_while(|(_, right)| !is_revoked(right));
            caller.role = roles.last().map_or(Role::Reader, |(role, _)| role);
            users.entry(caller.name.clone()).or_default().extend(caller.grantees());
            callers.insert(hash.clone(), (line.clone(), caller));
        }
        Self { callers, users: users.into() }
    }

    pub fn authenticate(&self, secret: &str, access: &Access) -> Result<Caller> {
        let unknown =
            || Error::user(Code::Unauthenticated, "the token is missing, wrong, expired or revoked");
        let (line, caller) = self.callers.get(&hash(secret)).ok_or_else(unknown)?;
        // The other file may have put them in another group with limits, of which this one knows nothing.
        let is_lifted = |limit| {
            let [old, new] = [line, caller].map(|it| it.setting(access, limit).unwrap_or(f64::INFINITY));
            old < new
        };
        if line.groups != caller.groups
            && [Setting::MaxQueries, Setting::StatementTimeout].into_iter().any(is_lifted)
        {
            return Err(unknown());
        }
        Ok(caller.clone())
    }
}

fn group_right(hash: &str, group: &str) -> String {
    format!("{hash} in {group}")
}

pub(crate) fn is_an_admins(right: &str) -> bool {
    right.ends_with(" as admin")
}

/// Those of the roles above a reader's, up to this one.
fn role_rights(hash: &str, highest: Role) -> impl Iterator<Item = (Role, String)> {
    let roles = ROLES.into_iter().skip(1).filter(move |(_, role)| *role <= highest);
    roles.map(move |(name, role)| (role, format!("{hash} as {name}")))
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
            return Err(Error::user(Code::BadRequest, "the name of a token, or of a group, is one word"));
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

    /// All that the file can lose: each token's hash, and that with each of its groups and roles.
    pub(crate) fn rights(&self) -> Result<HashSet<String>> {
        let mut known = self.known.lock();
        self.refresh(&mut known)?;
        let mut rights: HashSet<_> = known.lines.keys().cloned().collect();
        for (hash, line) in &known.lines {
            rights.extend(line.groups.iter().map(|group| group_right(hash, group)));
            rights.extend(role_rights(hash, line.role).map(|(_, right)| right));
        }
        Ok(rights)
    }

    /// `is_revoked` is asked about each of the [`rights`](Self::rights), and must go by these `people`.
    pub(crate) fn in_force(
        &self,
        people: &People,
        is_revoked: impl Fn(&str) -> bool,
    ) -> Result<Arc<InForce>> {
        let mut known = self.known.lock();
        self.refresh(&mut known)?;
        let Known { lines, in_force, .. } = &mut *known;
        in_force.take_if(|(then, _)| !then.revoked_tokens.ptr_eq(&people.revoked_tokens));
        Ok(in_force.get_or_insert_with(|| (people.clone(), InForce::new(lines, is_revoked).into())).1.clone())
    }

    fn refresh(&self, known: &mut Known) -> Result<()> {
        let now = edition(&self.path).ok();
        let is_empty = matches!(now, Some((_, 0, ..)));
        if is_empty && known.found_empty.get_or_insert_with(Instant::now).elapsed() < COPY_TAKES {
            return Ok(());
        }
        if now != Some(known.edition) {
            // A file that cannot be read lets nobody in: the edit that broke it may have been a revocation.
            *known = read(&self.path).map_err(|error| {
                tracing::error!(%error, "no token is accepted until the tokens file is mended");
                Error::transient(
                    Code::Unavailable,
                    "this coordinator cannot read its tokens file; see its log",
                )
            })?;
        }
        Ok(())
    }
}

pub fn parse_role(word: &str) -> Result<Role> {
    let role = ROLES.iter().find(|(name, _)| *name == word).map(|(_, role)| *role);
    role.ok_or_else(|| {
        Error::user(Code::BadRequest, format!("a role is reader, loader or admin, not '{word}'"))
    })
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
                return Err(Error::user(Code::BadRequest, "expected NAME ROLE HASH, and then any groups")
                    .during(place()));
            }
        }
    }
    let groups: HashSet<_> = callers.values().flat_map(|it| it.groups.clone()).collect();
    for caller in callers.values_mut() {
        caller.needs_prefix = groups.contains(&caller.name) && !caller.name.contains('@');
    }
    Ok(Known { edition, found_empty: None, lines: callers, in_force: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(tokens: &Tokens, secret: &str) -> Result<Caller> {
        tokens.in_force(&People::default(), |_| false)?.authenticate(secret, &Access::default())
    }

    #[test]
    fn tokens_are_issued_and_revoked_without_reopening() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tokens");
        let first = Tokens::issue(&path, "ada", Role::Admin, &[]).unwrap();
        let tokens = Tokens::open(&path).unwrap();
        let second = Tokens::issue(&path, "bo", Role::Reader, &[]).unwrap();
        assert_eq!(holder(&tokens, &first).unwrap().name, "ada");
        assert_eq!(holder(&tokens, &second).unwrap().role, Role::Reader);

        let text = fs::read_to_string(&path).unwrap();
        assert!(!text.contains(&first));
        assert!(holder(&tokens, &hash(&first)).is_err());
        fs::write(&path, format!("# {text}")).unwrap();
        assert_eq!(holder(&tokens, &first).unwrap_err().code.as_str(), "unauthenticated");
        assert!(holder(&tokens, &second).is_ok());

        fs::write(&path, "nonsense").unwrap();
        assert!(holder(&tokens, &second).is_err());
    }

    #[test]
    fn a_token_is_issued_on_a_line_of_its_own() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("ada admin {}", hash("secret"))).unwrap();
        let issued = Tokens::issue(file.path(), "bo", Role::Reader, &[]).unwrap();
        let tokens = Tokens::open(file.path()).unwrap();
        assert!(holder(&tokens, "secret").is_ok() && holder(&tokens, &issued).is_ok());
    }
}
