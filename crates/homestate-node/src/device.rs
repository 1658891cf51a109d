//! The embedded device.

use futures::{StreamExt, stream::BoxStream};
use homestate::{LeafSubscription, Options};
use homestate_api::{
    Availability, Backend, Error, ErrorCode, PendingEffect,
    binding::{self, CallHandle, SharedHandle},
    find_operation, parse_json,
};
use napi::Result;
use napi_derive::napi;
use std::sync::Arc;
use tokio::{sync::Mutex, task::block_in_place};

use crate::error::{convert_device_error, convert_error};

#[napi]
pub struct Device {
    handle: Arc<SharedHandle>,
}

/// The effects of one handler.
#[napi]
pub struct EffectStream {
    handle: Arc<SharedHandle>,
    effects: Mutex<BoxStream<'static, PendingEffect>>,
}

impl Device {
    fn from_device(device: homestate::Result<homestate::Device>) -> Result<Self> {
        Ok(Self { handle: SharedHandle::new(device.map_err(convert_device_error)?).into() })
    }

    fn begin_call(&self) -> Result<CallHandle> {
        self.handle.begin_call().map_err(convert_device_error)
    }
}

#[napi]
impl Device {
    #[napi(factory)]
    pub async fn join(
        directory: String,
        name: String,
        invite: String,
        guard_directory: Option<String>,
        scopes: Option<Vec<String>>,
        prefixes: Option<Vec<String>>,
    ) -> Result<Self> {
        let (directory, options) = binding::resolve_directories(&directory, guard_directory).map_err(convert_error)?;
        let options = Options { leaf: LeafSubscription::from_join_options(scopes, prefixes), ..options };
        Self::from_device(homestate::Device::join(directory, &name, &invite, options).await)
    }

    #[napi(factory)]
    pub async fn open(directory: String, guard_directory: Option<String>, accept_loss: bool) -> Result<Self> {
        let (directory, options) = binding::resolve_directories(&directory, guard_directory).map_err(convert_error)?;
        Self::from_device(block_in_place(|| homestate::Device::open(directory, Options { accept_loss, ..options })))
    }

    #[napi]
    pub async fn call(&self, operation: String, parameters_json: String, is_approver: bool) -> Result<String> {
        let call = self.begin_call()?;
        let execute = async {
            let request = (find_operation(Availability::Device, &operation)?.parse_body)(parameters_json.as_bytes())?;
            let response = call.get_backend().clone().with_approver_rights(is_approver).execute(request).await?;
            serde_json::to_string(&response).map_err(|error| Error::new(ErrorCode::Internal, error))
        };
        execute.await.map_err(convert_error)
    }

    /// Returns the store's number of commits once it differs from `known_count`, or `None` if the device closes first.
    #[napi]
    pub async fn wait_for_commit(&self, known_count: Option<f64>) -> Option<f64> {
        let mut commits = self.handle.begin_call().ok()?.watch_commits();
        let change = commits.wait_for(|&count| Some(count as f64) != known_count);
        self.handle.shutdown.run_until_cancelled(change).await?.ok().map(|count| *count as f64)
    }

    #[napi]
    pub async fn subscribe_effects(&self, filter_json: String) -> Result<EffectStream> {
        let filter = parse_json(filter_json.as_bytes()).map_err(convert_error)?;
        let effects = self.begin_call()?.get_backend().subscribe_effects(filter).boxed().into();
        Ok(EffectStream { handle: self.handle.clone(), effects })
    }

    #[napi]
    pub async fn import_file(&self, path: String, overwrite: bool) -> Result<f64> {
        let call = self.begin_call()?;
        let import = || call.get_backend().import_lines(None, overwrite, binding::open_lines(&path)?);
        block_in_place(import).map(|imported| imported.imported_writes as f64).map_err(convert_error)
    }

    #[napi]
    pub async fn set_background_sync(&self, is_enabled: bool) -> Result<()> {
        let call = self.begin_call()?;
        match is_enabled {
            true => call.start_background_sync(),
            false => call.stop_background_sync(),
        }
        Ok(())
    }

    #[napi]
    pub async fn notify_network_available(&self) -> Result<()> {
        self.begin_call().map(|call| call.notify_network_available())
    }

    #[napi]
    pub async fn suspend(&self) -> Result<()> {
        self.begin_call()?.suspend().await.map_err(convert_device_error)
    }

    #[napi]
    pub async fn resume(&self) -> Result<()> {
        self.begin_call()?.resume().await.map_err(convert_device_error)
    }

    #[napi]
    pub async fn close(&self) {
        self.handle.close().await;
    }
}

#[napi]
impl EffectStream {
    /// Returns `None` once the stream or the device is closed.
    #[napi]
    pub async fn receive_effect(&self) -> Option<String> {
        let effect = self.handle.shutdown.run_until_cancelled(self.effects.lock().await.next()).await??;
        Some(serde_json::to_string(&effect).expect("an effect has only string keys"))
    }
}
