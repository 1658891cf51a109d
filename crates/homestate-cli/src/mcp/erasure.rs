//! What the model may erase: nothing by default, because an erasure cannot be undone and takes keys that it has not read.

use anyhow::{Result, ensure};
use homestate_api::{DelegatedErase, Erased};
use homestate_core::contract::GRANT_PREFIX;
use schemars::JsonSchema;
use serde::Deserialize;

use super::{scopes::ScopedName, session::Session};
use crate::target::Target;

pub const TOOL_NAME: &str = "erase";

/// The value parser of `--allow-erase`.
pub fn parse_erasable_prefix(prefix: &str) -> Result<String> {
    ensure!(
        !prefix.starts_with(GRANT_PREFIX) && !GRANT_PREFIX.starts_with(prefix),
        "the MCP server never erases a grant"
    );
    homestate_core::limits::validate_prefix(prefix)?;
    Ok(prefix.to_owned())
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EraseParameters {
    /// A name from list_scopes. By default the scope that the whole household shares.
    scope: Option<String>,
    /// Every key that starts with this text is erased.
    prefix: String,
}

pub async fn erase_prefix(
    target: &Target,
    erasable_prefixes: &[String],
    session: &mut Session,
    EraseParameters { scope, prefix }: EraseParameters,
) -> Result<Erased> {
    session.scopes.check_scope(&scope)?;
    ensure!(
        erasable_prefixes.iter().any(|allowed| prefix.starts_with(allowed)),
        "you may erase only under {erasable_prefixes:?}; ask the user to run `homestate erase`"
    );
    let allowed_prefixes = session.rights.list_overlapping_prefixes(&prefix);
    let erased = target.call(DelegatedErase { prefix: prefix.clone(), scope: scope.clone(), allowed_prefixes }).await?;
    session.reads.record_erasure(ScopedName { scope, text: prefix });
    Ok(erased)
}
