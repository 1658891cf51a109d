//! Reads a location's [`Register`], and appends its records.

use serde::de::DeserializeOwned;

use crate::{
    ClusterId, Register, RegisterRecord, RegisterRefusal, Repository, Result, error::ignore_damage, layout::*,
    manifest::read_newest_header, repository::encode_object,
};

impl Repository {
    pub async fn read_register(&self) -> Result<Register> {
        let last_number = self.list_numbers(&locate_register()).await?.pop().map_or(0, |[number]| number);
        let read_record = async |number: u64| match number {
            0 => Ok(None),
            _ => ignore_damage(self.read_object::<RegisterRecord>(&locate_register().build_name([number])).await),
        };
        let (home, last_record, previous_record) = tokio::try_join!(
            self.resolve_home(),
            read_record(last_number),
            read_record(last_number.saturating_sub(1))
        )?;
        Ok(Register::new(home, last_number, last_record, previous_record.as_ref()))
    }

    /// Fails if another record has been appended since `register` was read.
    pub async fn append_record(&self, register: &Register, record: RegisterRecord) -> Result<Register> {
        let name = locate_register().build_name([register.last_number + 1]);
        if !self.claim_object(&name, encode_object(&record)).await? {
            return Err(RegisterRefusal::Changed.into());
        }
        let appended = register.with_record(record.clone());
        if appended.get_current().is_some() {
            return Ok(appended);
        }
        // A record that follows a damaged one is invalid, and the next one is valid again.
        let record = RegisterRecord { previous_hash: record.compute_hash(), ..record };
        Box::pin(self.append_record(&appended, record)).await
    }

    /// Records the end of the archive of the `closed` record where replays and exports look for it.
    pub async fn mark_archive_closed(&self, closed: &RegisterRecord) -> Result<()> {
        if let Some(location) = &closed.next_location {
            self.write_object(locate_successors().build_name([closed.archive_id]), location).await?;
        }
        self.mark_archive_stopped(closed.archive_id).await
    }

    /// Tells a replay that the cluster has continued after the end of the archive's segments.
    pub async fn mark_archive_stopped(&self, archive_id: u64) -> Result<()> {
        self.write_object(locate_stopped_archives().build_name([archive_id]), &()).await.map(drop)
    }

    pub async fn is_archive_stopped(&self, archive_id: u64) -> Result<bool> {
        self.has_object(&locate_stopped_archives().build_name([archive_id])).await
    }

    /// Reports whether the shard's newest manifest starts a session of archive `archive_id`, or continues one.
    pub async fn is_shard_uploaded(&self, shard: u32, archive_id: u64) -> Result<bool> {
        let session = read_newest_header(self, shard).await?.and_then(|manifest| manifest.session);
        Ok(session.is_some_and(|session| session.archive_id == archive_id))
    }

    /// For a location without a register: returns the owner and its last archive, unless that was stopped or the owner
    /// was restored elsewhere or from here.
    pub async fn find_unregistered_archive(&self) -> Result<Option<(ClusterId, u64)>> {
        let (_, Some(owner)) = self.read_owner().await? else { return Ok(None) };
        for directory in [locate_replacements(), locate_restore_locations()] {
            if self.has_object(&directory.build_name([owner])).await? {
                return Ok(None);
            }
        }
        // The archive of a restore has no summary until its next backup.
        let manifest = read_newest_header(self, 0).await?;
        let summary_id = self.list_numbers(&locate_archive_summaries()).await?.pop().map(|[id]| id);
        let Some(id) = manifest.and_then(|manifest| Some(manifest.session?.archive_id)).max(summary_id) else {
            return Ok(None);
        };
        let has_ended = self.is_archive_stopped(id).await? || self.read_successor(id).await?.is_some();
        Ok((!has_ended).then_some((owner, id)))
    }

    pub(crate) async fn read_successor(&self, archive_id: u64) -> Result<Option<String>> {
        self.read_intact_object(locate_successors().build_name([archive_id])).await
    }

    async fn read_intact_object<T: DeserializeOwned>(&self, name: String) -> Result<Option<T>> {
        if self.has_object(&name).await? { ignore_damage(self.read_object(&name).await) } else { Ok(None) }
    }
}
