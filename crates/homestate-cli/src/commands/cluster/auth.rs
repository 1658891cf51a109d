//! `homestate cluster set-auth`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use homestate_api::input::read_text_file;
use homestate_server::admin::{AuthSetting, KeySource, RemoteKeys, SetAuth};
use serde_json::json;

use super::ClusterArgs;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    setting: Option<SettingArgs>,
    /// Refuse every JWT
    #[arg(long, conflicts_with = "SettingArgs")]
    disable: bool,
}

#[derive(clap::Args)]
struct SettingArgs {
    /// A token's `iss` must equal it
    #[arg(long, required = false, required_unless_present = "disable")]
    issuer: String,
    /// A token's `aud` must include it
    #[arg(long, required = false, required_unless_present = "disable")]
    audience: String,
    /// The issuer's public keys. Each node follows a URL; after a file changes, repeat this command
    #[arg(long, value_name = "FILE_OR_URL", required = false, required_unless_present = "disable")]
    jwks: String,
    /// PEM certificates that the URL's server is checked against [default: the public roots]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

fn build_setting(SettingArgs { issuer, audience, jwks, ca_file }: SettingArgs) -> Result<AuthSetting> {
    let jwks = if jwks.contains("://") {
        let ca_pem = ca_file
            .map(|path| read_text_file(&path).with_context(|| format!("cannot read {}", path.display())))
            .transpose()?;
        KeySource::Remote(RemoteKeys { url: jwks, ca_pem })
    } else {
        ensure!(ca_file.is_none(), "--ca-file needs a URL in --jwks");
        KeySource::Document(crate::input::read_json::<serde_json::Value>(Path::new(&jwks), "JWKS")?.to_string())
    };
    Ok(AuthSetting { issuer, audience, jwks })
}

pub async fn set_auth(Args { cluster, setting, disable }: Args) -> Result<Output> {
    let body = SetAuth { auth: setting.map(build_setting).transpose()? };
    cluster.open_directory()?.set_auth(&body).await?;
    let text = if disable { "Every JWT is refused." } else { "The JWTs of this issuer are accepted, and no others." };
    Ok(Output::new(&json!({ "enabled": !disable }), text))
}
