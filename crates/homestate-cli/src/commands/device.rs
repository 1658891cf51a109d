//! The commands that act on a device's store.

use anyhow::Result;
use clap::{Args, Subcommand};

use super::{action, budget, erasure, item, scope, store, transfer};
use crate::{
    daemon, mcp,
    output::Output,
    target::{DirectoryArgs, Target},
};

/// Adds `--dir` to a command and to its subcommands.
#[derive(Args)]
pub struct InStore<T: Args> {
    #[command(flatten)]
    pub arguments: T,
    #[command(flatten)]
    pub directory: DirectoryArgs,
}

#[derive(Args)]
pub struct Group<T: Subcommand> {
    #[command(subcommand)]
    command: T,
}

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// Enroll this device in a household with an invite
    Join(InStore<store::JoinArgs>),
    #[command(flatten)]
    Item(item::ItemCommand),
    /// Remove every version under a prefix from the files of all replicas; online, and it cannot be undone
    Erase(InStore<erasure::EraseArgs>),
    /// Save the items of a JSON Lines file
    Import(InStore<transfer::ImportArgs>),
    /// Print every item of one scope as JSON Lines, conflicts included
    Export(InStore<scope::ScopeArgs>),
    /// Exchange history with the cloud or a peer, and get held actions decided
    Sync(InStore<store::SyncArgs>),
    /// Run the daemon: stay connected, accept peers and serve the HTTP API and the console
    Serve(InStore<daemon::ServeArgs>),
    /// Print the link to the running daemon's household console
    Console(DirectoryArgs),
    /// Run the MCP server on standard input and output
    Mcp(InStore<mcp::McpArgs>),
    /// Show what this device has not yet synchronized
    Status(DirectoryArgs),
    /// Show or replace the cloud's addresses
    Cloud(InStore<Group<store::CloudCommand>>),
    /// Check every stored record; exits 1 if any is damaged, and says what the next sync repairs
    Verify(DirectoryArgs),
    /// Compact the local store now
    Compact(DirectoryArgs),
    /// Submit, inspect and settle actions
    Action(InStore<Group<action::ActionCommand>>),
    /// Manage budgets and the shares that devices may spend offline
    Budget(InStore<Group<budget::BudgetCommand>>),
    /// Set or show the terms of each action kind
    Policy(InStore<Group<store::PolicyCommand>>),
    /// Create, list or delete scopes, which keep items and actions apart or private
    Scope(InStore<Group<scope::ScopeCommand>>),
    /// List or remove the household's devices
    Device(InStore<Group<store::DeviceCommand>>),
    /// Remove a member from the household
    Member(InStore<Group<erasure::MemberCommand>>),
}

pub async fn run_command(command: DeviceCommand, is_json: bool) -> Result<Output> {
    match command {
        DeviceCommand::Join(join) => store::run_join(join.arguments, &join.directory).await,
        DeviceCommand::Item(command) => item::run_command(command, is_json).await,
        DeviceCommand::Erase(erase) => erasure::run_erase(erase.arguments, &Target::open(&erase.directory)?).await,
        DeviceCommand::Member(group) => {
            erasure::run_member_command(group.arguments.command, &Target::open_as_approver(&group.directory)?).await
        }
        DeviceCommand::Import(import) => transfer::run_import(import.arguments, &import.directory).await,
        DeviceCommand::Export(export) => transfer::run_export(export.arguments.scope, &export.directory).await,
        DeviceCommand::Sync(sync) => store::run_sync(sync.arguments, &sync.directory).await,
        DeviceCommand::Serve(serve) => daemon::run_daemon(serve.arguments, serve.directory.get_path(), is_json).await,
        DeviceCommand::Console(directory) => daemon::describe_console(directory.get_path()),
        DeviceCommand::Mcp(server) => mcp::run_server(server.arguments, server.directory).await,
        DeviceCommand::Status(directory) => store::run_status(&Target::open(&directory)?).await,
        DeviceCommand::Cloud(group) => {
            store::run_cloud_command(group.arguments.command, &Target::open(&group.directory)?).await
        }
        DeviceCommand::Verify(directory) => store::run_verify(&Target::open(&directory)?).await,
        DeviceCommand::Compact(directory) => store::run_compact(&Target::open(&directory)?).await,
        DeviceCommand::Action(group) => action::run_command(group.arguments.command, &group.directory, is_json).await,
        DeviceCommand::Budget(group) => {
            budget::run_command(group.arguments.command, &Target::open_as_approver(&group.directory)?).await
        }
        DeviceCommand::Policy(group) => store::run_policy_command(group.arguments.command, &group.directory).await,
        DeviceCommand::Scope(group) => {
            scope::run_command(group.arguments.command, &Target::open(&group.directory)?).await
        }
        DeviceCommand::Device(group) => {
            store::run_device_command(group.arguments.command, &Target::open_as_approver(&group.directory)?).await
        }
    }
}
