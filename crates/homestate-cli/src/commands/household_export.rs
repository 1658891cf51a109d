//! `homestate household export`: a household's items as of a past time, in the format that `import` reads.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use base64::{Engine, engine::general_purpose::STANDARD};
use homestate_core::item::{Item, LiveVersion};
use homestate_server::admin::{ExportHousehold, ExportedItem, ExportedVersion, HouseholdExport, Method};

use super::{cluster::resolve_location, household::Target};
use crate::output::Output;

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    target: Target,
    /// A time such as 2027-01-07T18:00:00Z, or Unix milliseconds. No later write is included
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    at: u64,
    /// Export this scope instead of the default one. A private scope stays encrypted, for `import --scope`
    #[arg(long, value_name = "NAME")]
    scope: Option<String>,
    /// Also print a deletion for each key that exists now and did not then
    #[arg(long)]
    with_deletions: bool,
    /// Where the backups are. By default, the archive's location
    #[arg(long, value_parser = resolve_location)]
    location: Option<String>,
}

fn parse_time_ms(text: &str) -> Result<u64> {
    text.parse().or_else(|_| Ok(text.parse::<jiff::Timestamp>()?.as_millisecond().try_into()?))
}

pub async fn export_household(
    ExportArgs { target, at, scope, with_deletions, location }: ExportArgs,
) -> Result<Output> {
    let (client, path) = (target.cluster.build_client()?, format!("/v1/admin/households/{}/export", target.household));
    let lineage_id = target.cluster.open_directory()?.read_lineage_id();
    let request = ExportHousehold {
        run_id: rand::random(),
        time_ms: at,
        location,
        scope: scope.clone(),
        with_deletions,
        lineage_id,
    };
    let mut export = HouseholdExport::default();
    while !export.done {
        export = client.call(Method::POST, &path, &request).await?;
    }
    super::transfer::report_omitted_scopes(&export.omitted_scopes);
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout());
    for ExportedItem { key, versions } in export.items {
        let versions = versions.into_iter().map(decode_version).collect::<Result<_>>()?;
        homestate::Store::write_undo_lines(&Item::new(key, versions), scope.as_deref(), &mut output)?;
    }
    for key in export.later_keys {
        let mut line = serde_json::json!({ "key": key, "deleted": true, "replaces_conflict": true });
        scope.iter().for_each(|name| line["scope"] = name.as_str().into());
        writeln!(output, "{line}")?;
    }
    output.flush()?;
    Ok(Output::default())
}

fn decode_version(ExportedVersion { version, device, value_base64 }: ExportedVersion) -> Result<LiveVersion> {
    let value = value_base64.map(|text| STANDARD.decode(text)).transpose()?.map(Into::into);
    Ok(LiveVersion { version, device, value, position: None, read_position: 0, timestamp_ms: 0 })
}
