//! The policy of 0.2.0 and 0.3.0. Its layout never changes.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{Executor, KindPolicy, Policy, Writers, version_1::KindPolicyV1};

#[derive(Deserialize)]
pub(super) struct PolicyV2 {
    kinds: BTreeMap<String, (KindPolicyV1, Option<Executor>)>,
    writers: BTreeMap<String, Writers>,
}

impl From<PolicyV2> for Policy {
    fn from(PolicyV2 { kinds, writers }: PolicyV2) -> Self {
        let kinds = kinds.into_iter().map(|(kind, (old, executor))| (kind, KindPolicy { executor, ..old.into() }));
        Self { kinds: kinds.collect(), writers }
    }
}
