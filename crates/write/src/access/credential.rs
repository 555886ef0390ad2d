//! Authenticating a caller again.
//!
//! A token is first judged by what its coordinator knows, which may be stale. So whoever has read the catalog for a caller takes
//! them [`as_of`](Caller::as_of) that, and a running query takes them [`again`](Caller::again) as it goes.

use std::borrow::Cow;
use std::fmt::{self, Debug, Formatter};
use std::sync::Arc;

use ballpark_catalog::{People, Snapshot};
use ballpark_error::Result;

use crate::Writes;
use crate::access::Caller;

/// What a caller has shown.
#[derive(Clone)]
pub struct Credential {
    /// What the catalog said when it was judged.
    pub judged_by: People,
    pub judge: Arc<dyn Fn() -> Result<Caller> + Send + Sync>,
}

impl Debug for Credential {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("Credential")
    }
}

impl Caller {
    /// With the rights that their token has now. The rest of what their request has said stays.
    pub fn again(&self) -> Result<Self> {
        let Some(credential) = &self.credential else { return Ok(self.clone()) };
        let Self { role, groups, needs_prefix, directory, credential, .. } = (credential.judge)()?;
        Ok(Self { role, groups, needs_prefix, directory, credential, ..self.clone() })
    }

    /// With rights that are no older than this snapshot.
    pub fn as_of(&self, snapshot: &Snapshot) -> Result<Cow<'_, Self>> {
        match &self.credential {
            Some(credential) if !credential.judged_by.is_same(&snapshot.people) => {
                self.again().map(Cow::Owned)
            }
            _ => Ok(Cow::Borrowed(self)),
        }
    }

    /// For work that began a while ago: the caller as they are now, unless they have been shut out.
    pub fn still_welcome(&self, now: &Snapshot) -> Result<Self> {
        let caller = self.again()?;
        caller.require_not_shut_out(&now.access).map(|()| caller)
    }

    pub fn has_rights_of(&self, other: &Self) -> bool {
        let [own, its] = [self, other].map(|it| (it.role, &it.groups, it.needs_prefix, &it.directory));
        own == its
    }
}

impl Writes {
    /// For a request that is no statement: the snapshot to read, and the caller as of it, unless they are shut out.
    pub async fn present_for<'a>(&self, caller: &'a Caller) -> Result<(Arc<Snapshot>, Cow<'a, Caller>)> {
        let snapshot = self.snapshot_to_read(false).await?;
        let caller = caller.as_of(&snapshot)?;
        caller.require_not_shut_out(&snapshot.access)?;
        Ok((snapshot, caller))
    }
}
