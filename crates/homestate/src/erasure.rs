//! The requests that destroy data: the erasure of a prefix, the deletion of a scope and the removal of a member.

use std::time::Duration;

use homestate_core::{
    self as core,
    delegation::Delegation,
    erasure::{Request, Response},
    request,
};
use tokio::time::sleep;

use crate::{Caller, CloseReason, Device, Error, Result};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

fn build_response_error() -> Error {
    core::Error::Protocol("the authority's answer is not of an erasure".to_owned()).into()
}

impl Device {
    /// Removes every version of every key that starts with `prefix`, in the scope `scope` or the default scope. Online.
    ///
    /// It cannot be undone. On return this device's files no longer hold them. See [`Self::wait_for_erasure`] for the cloud's.
    /// A put that its device has not uploaded yet arrives later, as a conflict with a delete.
    pub async fn erase<'a>(&self, scope: impl Into<Option<&'a str>>, prefix: &str) -> Result<()> {
        self.erase_as(None, None, scope.into(), prefix).await
    }

    /// As [`Self::erase`]. It counts as a read of the emptied prefix by `caller` or this handle, whose next put is thus no conflict.
    /// The authority checks it against `delegation` too.
    #[doc(hidden)]
    pub async fn erase_as(
        &self,
        caller: Option<&Caller>,
        delegation: Option<Delegation>,
        scope: Option<&str>,
        prefix: &str,
    ) -> Result<()> {
        let (id, prefix) =
            (self.get_random().generate_u64(), self.open_scope(scope)?.get_scope().encode_prefix(prefix)?);
        let request = match delegation {
            Some(delegation) => {
                delegation.validate()?;
                Request::EraseDelegated {
                    id,
                    prefix: prefix.clone(),
                    allowed_prefixes: delegation.allowed_prefixes.to_vec(),
                }
            }
            None => Request::Erase { id, prefix: prefix.clone() },
        };
        self.run_erasure(request).await.map_err(|error| self.decode_error(error))?;
        // The erasure has run, so the call succeeds although a store under repair has no token.
        if let Ok(Some(token)) = self.find_erasure_token(&prefix) {
            caller.unwrap_or(self.get_caller()).record_page(&token, [None, None]);
        }
        Ok(())
    }

    /// As [`Self::erase`], for the whole scope `name` and its key. Only a member of its audience may, and for a
    /// shared scope only an owner.
    ///
    /// A device keeps its unsent writes to the scope: see [`crate::Store::list_kept_writes`].
    pub async fn delete_scope(&self, name: &str) -> Result<()> {
        let record = self.list_scopes()?.into_iter().find(|record| record.name == name);
        let record = record.ok_or_else(|| core::Error::NotFound(format!("scope {name:?}")))?;
        let id = self.get_random().generate_u64();
        self.run_erasure(Request::DeleteNamedScope { id, name: record.name, scope: Some(record.id) }).await
    }

    /// Removes the devices and invites of `member`, and deletes the scopes that have no other member. Online, and for
    /// owners only. It fails for the last owner.
    pub async fn remove_member(&self, member: &str) -> Result<()> {
        let request = Request::RemoveMember { id: self.get_random().generate_u64(), member: member.to_owned() };
        match self.run_erasure(request).await {
            Err(Error::Closed(CloseReason::DeviceRemoved)) if member == self.get_principal().member => Ok(()),
            result => result,
        }
    }

    async fn send_erasure_request(&self, request: Request) -> Result<Response> {
        match self.send_request(request::Request::Erasure(request)).await? {
            request::Response::Erasure(response) => Ok(response),
            _ => Err(build_response_error()),
        }
    }

    async fn run_erasure(&self, request: Request) -> Result<()> {
        let repeat = async {
            while self.send_erasure_request(request.clone()).await? != Response::Erased {}
            Ok(())
        };
        // The request starts the connection, which clears the error of an earlier one.
        let (result, _connection): (Result<()>, _) = tokio::join!(biased; repeat, async { self.hold_connection() });
        result?;
        self.sync_without_effects(self.context.options.request_timeout).await.map(drop)
    }

    /// Returns once no replica or witness of the household has anything in its files that has been erased so far. Without
    /// this call that takes up to an hour. The error of a `timeout` names a node that may still have it.
    pub async fn wait_for_erasure(&self, timeout: Duration) -> Result<()> {
        let mut cause = "the cloud has not answered".to_owned();
        let poll = async {
            loop {
                match self.send_erasure_request(Request::CheckFiles).await? {
                    Response::Files { remainder: None, .. } => return Ok(()),
                    Response::Files { remainder: Some(remainder), .. } => cause = remainder,
                    _ => return Err(build_response_error()),
                }
                sleep(CHECK_INTERVAL).await;
            }
        };
        let wait = async {
            tokio::select! {
                result = poll => Some(result),
                () = sleep(timeout) => None,
            }
        };
        let (result, _connection) = tokio::join!(biased; wait, async { self.hold_connection() });
        let timeout_ms = timeout.as_millis() as u64;
        result.unwrap_or(Err(Error::Timeout { operation: "the erasure from the cloud's files", timeout_ms, cause }))
    }
}
