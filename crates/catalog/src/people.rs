//! What one coordinator has learned of the users, and all must go by: a provider's latest word, and tokens that were revoked.

use std::collections::BTreeSet;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Stands for a token, a group or some flags. Workers' mirrors have it, and cannot tell what it is of.
pub type Digest = [u8; 32];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct People {
    pub terms: Option<Terms>,
    /// The last of each of the provider's users.
    pub sign_ins: OrdMap<String, SignIn>,
    /// Tokens, and their groups and roles, each with the coordinators whose files have lost it. Also the groups that sign-ins have lost,
    /// the sessions that the provider has refused to renew, and each time that a user was shut out.
    pub revoked_tokens: OrdMap<Digest, BTreeSet<String>>,
}

/// Of the flags that say who may sign in, and as what.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub digest: Digest,
    /// How often they have changed. A session ends at the next change.
    pub changes: u64,
    /// Since when sign-ins are recorded. Days are counted from 1970.
    pub first_day: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignIn {
    pub day: u64,
    pub groups: BTreeSet<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeopleChange {
    Terms { digest: Digest, day: u64 },
    SignIn { user: String, sign_in: SignIn },
    Tokens { coordinator: String, lost: Vec<Digest>, regained: Vec<Digest> },
}

impl People {
    /// It may say no for two that are equal.
    pub fn is_same(&self, other: &Self) -> bool {
        self.sign_ins.ptr_eq(&other.sign_ins)
            && self.revoked_tokens.ptr_eq(&other.revoked_tokens)
            && self.terms.map(|it| it.changes) == other.terms.map(|it| it.changes)
    }

    /// How often the user of this [`login_name`](crate::login_name) has been shut out. A session ends for good at the next time.
    pub fn times_shut_out(&self, login: &str) -> usize {
        (0..).take_while(|&number| self.revoked_tokens.contains_key(&shut_out(login, number))).count()
    }

    pub(crate) fn count_shut_out(&mut self, login: &str) {
        self.revoked_tokens.insert(shut_out(login, self.times_shut_out(login)), BTreeSet::new());
    }

    pub(crate) fn apply(&mut self, change: PeopleChange) {
        match change {
            PeopleChange::Terms { digest, day } => {
                let terms = self.terms.get_or_insert(Terms { digest, changes: 0, first_day: day });
                terms.changes += u64::from(terms.digest != digest);
                terms.digest = digest;
            }
            PeopleChange::SignIn { user, sign_in } => drop(self.sign_ins.insert(user, sign_in)),
            PeopleChange::Tokens { coordinator, lost, regained } => {
                for token in lost {
                    self.revoked_tokens.entry(token).or_default().insert(coordinator.clone());
                }
                // Others that lost it may be gone, and those whose files still lack it refuse it anyway.
                regained.iter().for_each(|token| drop(self.revoked_tokens.remove(token)));
            }
        }
    }
}

/// Stands among the revocations for the time with this number at which a user was shut out.
fn shut_out(login: &str, number: usize) -> Digest {
    Sha256::digest(format!("shut out {number} {login}")).into()
}
