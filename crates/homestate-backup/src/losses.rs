//! Keeps what a restore has skipped at the location, because a repeated restore passes over the finished parts.

use homestate_core::HouseholdId;
use object_store::PutMode;

use crate::{
    ClusterId, Repository, RestoreReport, Result, error::Gaps, layout::locate_restore_losses, repository::encode_object,
};

/// `household` is `None` for the restores of the cluster and of its shards.
fn build_scope(cluster: ClusterId, household: Option<HouseholdId>) -> [u64; 2] {
    [cluster, household.map_or(0, |household| household.suffix)]
}

impl Repository {
    /// Stores the gaps and the skipped households of `report`, if it has any.
    pub async fn record_losses(
        &self,
        cluster: ClusterId,
        household: Option<HouseholdId>,
        report: &RestoreReport,
    ) -> Result<()> {
        if report.gaps.is_empty() && report.skipped_households.is_empty() {
            return Ok(());
        }
        let [cluster, suffix] = build_scope(cluster, household);
        let name = locate_restore_losses().build_name([cluster, suffix, rand::random()]);
        let record = (&report.gaps, &report.skipped_households);
        if self.list_legacy_summaries().await?.is_empty() {
            return self.write_object(name, &record).await.map(drop);
        }
        // A location of format version 1 has no owner, which `write_object` takes for an empty mount point.
        self.create_root().await?;
        Ok(self.put_bytes(&name, encode_object(&record), PutMode::Overwrite).await.map(drop)?)
    }

    /// Returns what [`Self::record_losses`] has stored, with repetitions. A damaged record is a gap itself.
    pub async fn read_losses(&self, cluster: ClusterId, household: Option<HouseholdId>) -> Result<RestoreReport> {
        let (mut report, mut damage) = (RestoreReport::default(), Gaps::new(true));
        for name in self.list_loss_records(cluster, household).await? {
            let record = self.read_object::<(Vec<String>, Vec<HouseholdId>)>(&name).await;
            let (gaps, skipped_households) = damage.tolerate_result(record)?.unwrap_or_default();
            report.gaps.extend(gaps);
            report.skipped_households.extend(skipped_households);
        }
        report.gaps.extend(damage.descriptions);
        Ok(report)
    }

    pub async fn delete_losses(&self, cluster: ClusterId, household: Option<HouseholdId>) -> Result<()> {
        self.delete_objects(self.list_loss_records(cluster, household).await?).await.map(drop)
    }

    async fn list_loss_records(&self, cluster: ClusterId, household: Option<HouseholdId>) -> Result<Vec<String>> {
        let (scope, objects) =
            (build_scope(cluster, household), self.list_objects(&locate_restore_losses(), None).await?);
        Ok(objects.into_iter().filter(|(numbers, _)| numbers[..2] == scope).map(|(_, object)| object.name).collect())
    }
}
