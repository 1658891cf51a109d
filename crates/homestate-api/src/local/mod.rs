//! The backend of a store that this process has open.

mod callers;
mod effects;
mod reads;

use std::{io::BufRead, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream::BoxStream};
use homestate::{Caller, Device, StoreTransaction};
use tokio::task::block_in_place;
use tokio_stream::wrappers::WatchStream;

use self::{callers::Callers, effects::EffectRouter};
pub use self::{effects::DefaultHandler, reads::PendingReads};
use crate::{Backend, Error, ErrorCode, Imported, Operation, PendingEffect, Request, Response, Result, StreamEffects};

const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);
const PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Each operation of the table implements it.
pub(crate) trait ExecuteOnDevice: Operation {
    async fn execute(self, backend: &LocalBackend) -> Result<Self::Response>;
}

/// Executes every operation on a device. It needs a multi-threaded Tokio runtime.
#[derive(Clone)]
pub struct LocalBackend {
    device: Device,
    /// The same device, without an approver's rights.
    restricted_device: Device,
    pub(crate) effects: Arc<EffectRouter>,
    callers: Arc<Callers>,
    /// The caller of the current request, unless it has no identity.
    caller: Option<Arc<Caller>>,
    /// The current request is from a person, or from code that has the store open, and never from the assistant.
    has_approver_rights: bool,
    /// Set by `serve --offline`.
    is_cloud_disabled: bool,
}

impl LocalBackend {
    pub fn new(device: Device) -> Self {
        let (effects, callers) = (EffectRouter::new(device.get_directory()).into(), Default::default());
        Self {
            restricted_device: device.drop_approver_rights(),
            device,
            effects,
            callers,
            caller: None,
            has_approver_rights: false,
            is_cloud_disabled: false,
        }
    }

    /// Returns the backend of a binding. Its reads and writes are those of the device's handle.
    pub fn for_binding(device: Device) -> Self {
        Self { caller: Some(Caller::for_binding(&device).into()), ..Self::new(device) }
    }

    pub fn with_cloud_disabled(self, is_cloud_disabled: bool) -> Self {
        Self { is_cloud_disabled, ..self }
    }

    /// Returns a backend whose writes without a token supersede what the caller `name` last read.
    pub fn with_caller(self, name: &[u8]) -> Result<Self> {
        Ok(Self { caller: Some(self.callers.get_or_create(name)?), ..self })
    }

    /// Returns a backend whose writes without a token supersede only the writes of the session `name`.
    pub fn with_session(self, name: &[u8]) -> Result<Self> {
        callers::validate_name(name)?;
        Ok(Self { caller: Some(Caller::for_session(name).into()), ..self })
    }

    /// Returns a backend for one `homestate` command.
    pub fn with_command(self) -> Self {
        Self { caller: self.device.get_directory().map(|directory| Caller::for_commands(directory).into()), ..self }
    }

    pub fn with_approver_rights(self, has_approver_rights: bool) -> Self {
        Self { has_approver_rights, ..self }
    }

    pub(crate) fn require_approver_rights(&self, purpose: &str) -> Result<()> {
        if !self.has_approver_rights {
            return Err(homestate_core::request::build_approver_rights_error(purpose).into());
        }
        Ok(())
    }

    /// Returns the caller of the current request. A request without an identity is a caller of its own.
    pub fn get_caller(&self) -> Arc<Caller> {
        self.caller.clone().unwrap_or_else(|| Caller::for_anonymous_clients().into())
    }

    /// As [`Self::get_caller`], for a request with the field `overwrite`.
    pub(crate) fn get_writer(&self, overwrite: bool) -> Arc<Caller> {
        if overwrite { self.get_caller().with_overwrite().into() } else { self.get_caller() }
    }

    /// As [`Self::get_writer`], for a report.
    pub(crate) fn get_reporter(&self, overwrite: bool) -> Arc<Caller> {
        self.get_writer(overwrite).with_approver_rights(self.has_approver_rights).into()
    }

    pub fn get_device(&self) -> &Device {
        &self.device
    }

    pub fn set_default_handler(&self, handler: Arc<dyn DefaultHandler>, filter: StreamEffects) {
        self.effects.set_default_handler(handler, filter);
        self.device.set_effect_handler(self.effects.clone());
    }

    pub fn subscribe_effects(&self, filter: StreamEffects) -> impl Stream<Item = PendingEffect> + use<> {
        // The actions' lock may be held for as long as an import runs.
        block_in_place(|| {
            self.device.set_effect_handler(self.effects.clone());
            self.device.update_effect_handler(|| self.effects.subscribe(filter))
        })
    }

    /// The stream still gets the effects whose permits were requested for it, if they arrive within [`PERMIT_TIMEOUT`].
    pub(crate) fn close_effect_stream(&self, stream_id: String) {
        let (Self { device, effects, .. }, deadline) = (self.clone(), tokio::time::Instant::now() + PERMIT_TIMEOUT);
        let close_stream = move || {
            let update = |request_ids| {
                let awaited_ids = if tokio::time::Instant::now() < deadline { request_ids } else { Default::default() };
                effects.close_stream(&stream_id, awaited_ids)
            };
            block_in_place(|| device.update_effect_handler_with_permits(update))
        };
        if !close_stream() {
            tokio::spawn(async move {
                while !close_stream() {
                    tokio::time::sleep(PERMIT_POLL_INTERVAL).await;
                }
            });
        }
    }

    /// Starts no further effect, and gives the clients of the effect stream `grace_period` to finish theirs.
    /// It returns once those of the default handler have ended too.
    pub async fn stop_effects(&self, grace_period: Duration) {
        self.effects.stop_accepting();
        let _ = tokio::time::timeout(grace_period, self.device.run_effects()).await;
        self.effects.abandon_streamed_effects();
        self.device.run_effects().await;
    }

    pub fn import_lines(&self, scope: Option<&str>, overwrite: bool, input: impl BufRead) -> Result<Imported> {
        let import = || self.device.open_scope(scope)?.import_as(Some(self.get_writer(overwrite)), input);
        let summary = block_in_place(import).map_err(|error| self.decode_error(error.into()))?;
        Ok(Imported { imported_writes: summary.write_count, transaction_count: summary.transaction_count })
    }

    /// As [`Backend::execute`], for a response that may not reach its client.
    pub async fn execute_with_reads(&self, request: Request) -> Result<(Response, PendingReads)> {
        let page = if let Request::List(list) = &request { list.page.clone() } else { None };
        let response = request.execute_on_device(self).await.map_err(|error| self.decode_error(error))?;
        let reads = self.caller.clone().map(|caller| PendingReads::new(caller, page, &response));
        Ok((response, reads.unwrap_or_default()))
    }

    /// Replaces the stored keys and names that `error` quotes, and completes the refusal of an unread version.
    fn decode_error(&self, mut error: Error) -> Error {
        if error.unread_key.is_some() {
            if self.caller.is_none() {
                error.message +=
                    ". Only a client with the header `Homestate-Caller` or `Homestate-Session` has versions of its own";
            }
            if let Err(read_error) = self.read_store(|view| error.add_unread_item(view)) {
                error = read_error;
            }
        }
        match error.has_stored_form() {
            true => error.decode(&block_in_place(|| self.device.load_scopes()).unwrap_or_default()),
            false => error,
        }
    }

    /// Returns the device for an operation that needs the cloud, with the rights of the current request.
    pub(crate) fn require_cloud(&self) -> Result<&Device> {
        if self.is_cloud_disabled {
            return Err(Error::new(ErrorCode::Unavailable, "this needs the cloud, and the daemon runs with --offline"));
        }
        Ok(if self.has_approver_rights { &self.device } else { &self.restricted_device })
    }

    pub(crate) fn read_store<T>(&self, read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>) -> Result<T> {
        block_in_place(|| self.device.read(|view| view.begin_item_access().map(|()| read(view))))?
    }
}

impl Backend for LocalBackend {
    async fn execute(&self, request: Request) -> Result<Response> {
        let (response, reads) = self.execute_with_reads(request).await?;
        reads.record();
        Ok(response)
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        Ok(WatchStream::from_changes(self.device.watch_commits()).map(drop).boxed())
    }
}
