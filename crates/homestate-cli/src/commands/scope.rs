//! `scope ...`, and the `--scope` option of other commands.

use anyhow::Result;
use clap::{Args, Subcommand};
use homestate_api::{
    CreateScope, DiscardKeptWrites, ListScopes, ScopeInfo, ShowSubscription, Subscribe, SubscriptionInfo, Unsubscribe,
};

use crate::{output::Output, target::Target};

#[derive(Args)]
pub struct ScopeArgs {
    /// Use this scope instead of the default one
    #[arg(long, value_name = "NAME")]
    pub scope: Option<String>,
}

#[derive(Subcommand)]
pub enum ScopeCommand {
    /// Create a scope; online
    #[command(after_help = "Examples:\n  homestate scope create gifts --member gisela\n  \
        homestate scope create shopping --member cloud")]
    Create {
        name: String,
        /// Make the scope private, with a fixed audience; may be repeated. `cloud` admits the cloud service and the
        /// webhooks, and does not make it private. By default every member may read the scope
        #[arg(long = "member", value_name = "MEMBER")]
        members: Vec<String>,
    },
    /// List the household's scopes
    List,
    /// Erase a scope and its key; online, and it cannot be undone
    Delete {
        name: String,
        #[command(flatten)]
        wait: super::erasure::WaitArgs,
    },
    /// Erase the unsent writes that this device keeps of a deleted scope
    Discard { name: String },
    /// Make this leaf store a scope or a prefix, from its next sync on
    Subscribe(SubscriptionArgs),
    /// Make this leaf drop a scope or a prefix; its unsent writes are still uploaded
    Unsubscribe(SubscriptionArgs),
    /// Show what this leaf subscribes to
    Subscription,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct SubscriptionArgs {
    /// A scope
    name: Option<String>,
    /// A prefix of the default scope; "" is all of it
    #[arg(long)]
    prefix: Option<String>,
}

pub async fn run_command(command: ScopeCommand, target: &Target) -> Result<Output> {
    match command {
        ScopeCommand::Create { name, members } => {
            let scope = target.call(CreateScope { name, members }).await?;
            Ok(Output::new(&scope, format_scope(&scope)))
        }
        ScopeCommand::Subscribe(SubscriptionArgs { name, prefix }) => {
            Ok(format_subscription(&target.call(Subscribe { name, prefix }).await?))
        }
        ScopeCommand::Unsubscribe(SubscriptionArgs { name, prefix }) => {
            Ok(format_subscription(&target.call(Unsubscribe { name, prefix }).await?))
        }
        ScopeCommand::Delete { name, wait } => super::erasure::delete_scope(name, wait, target).await,
        ScopeCommand::Discard { name } => {
            Ok(Output::new(&target.call(DiscardKeptWrites { name }).await?, "Discarded."))
        }
        ScopeCommand::Subscription => Ok(format_subscription(&target.call(ShowSubscription {}).await?)),
        ScopeCommand::List => {
            let list = target.call(ListScopes {}).await?;
            let text: String = list.scopes.iter().map(format_scope).collect();
            Ok(Output::new(&list, if text.is_empty() { "No scopes." } else { &text }))
        }
    }
}

fn format_subscription(info: &SubscriptionInfo) -> Output {
    let (scopes, prefixes) = (Vec::from_iter(&info.scopes), Vec::from_iter(&info.prefixes));
    match info.leaf {
        true => Output::new(info, format!("Scopes: {scopes:?}\nPrefixes of the default scope: {prefixes:?}")),
        false => Output::new(info, "This device is not a leaf, and stores everything."),
    }
}

fn format_scope(scope: &ScopeInfo) -> String {
    let audience = match (scope.private, scope.members.is_empty()) {
        (true, _) => format!("private to {}", scope.members.join(", ")),
        (false, true) => "every member".to_owned(),
        (false, false) => "every member, and the cloud".to_owned(),
    };
    let state = match (scope.subscribed, scope.readable) {
        (false, _) => " (not subscribed)",
        (true, false) => " (not readable on this device)",
        (true, true) => "",
    };
    format!("{}: {audience}{state}\n", scope.name)
}
