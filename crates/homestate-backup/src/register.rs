//! The archive register: the sequence of records that says which cluster archives to a location. It does no I/O.
//!
//! A record is appended by a conditional write at the next number, so each decision here holds only if no other record
//! has been appended since [`Register`] was read. The last record is current.
//!
//! ```text
//! (empty) -> prepared -> active -> active of a restored cluster -> closed -> prepared ...
//! ```
//!
//! A *lineage* is a series of clusters between which nothing confirmed was lost. A restore continues one only by
//! [`Register::decide_restore`]. Any other recovery begins a new lineage, whose credentials no earlier cluster has.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::ClusterId;

/// Random, or for a cluster's first lineage derived from its certificate authority.
pub type LineageId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveState {
    /// The cluster is uploading its shards, so the location may lack confirmed changes.
    Prepared,
    /// The location has every change that the cluster has confirmed.
    Active,
    /// The cluster may have continued without the location.
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterRecord {
    pub state: ArchiveState,
    pub cluster_id: ClusterId,
    /// Greater than that of each earlier archive at the location.
    pub archive_id: u64,
    pub lineage_id: LineageId,
    /// The canonical name of the location at which the record was written. In a copy it differs from the copy's name.
    pub home: String,
    /// Of the preceding record, or zero in the first.
    pub previous_hash: [u8; 32],
    /// In the `Closed` record of a move: where the next archive is prepared.
    pub next_location: Option<String>,
}

impl RegisterRecord {
    pub fn compute_hash(&self) -> [u8; 32] {
        Sha256::digest(crate::repository::encode_object(self)).into()
    }
}

/// The cluster that appends a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Registrant {
    pub cluster_id: ClusterId,
    pub lineage_id: LineageId,
}

/// Why the register does not allow a step.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegisterRefusal {
    #[error(
        "the location has only backups, or an archive of release 0.3.0 or earlier, so it may lack confirmed changes"
    )]
    NoArchive,
    #[error("the location's archive register is damaged")]
    Damaged,
    #[error("the first upload of the location's archive is incomplete")]
    Incomplete,
    #[error("the location's archive was {}", .0.as_ref().map_or("stopped".to_owned(), |next| format!("moved to {next}")))]
    Closed(Option<String>),
    #[error("the location is a copy, or another mount, of the archive at {0}")]
    Copy(String),
    #[error(
        "the location's archive is of another lineage than the cluster directory: one of them precedes a \
         --new-lineage command, or belongs to another cluster"
    )]
    OtherLineage,
    #[error("another cluster ({0:016x}) archives to the location")]
    InUse(ClusterId),
    #[error("a restore has replaced this cluster")]
    Replaced,
    #[error("the location's register has no record of this cluster's archive")]
    Unregistered,
    #[error("this cluster is a drill")]
    Drill,
    #[error("a restore of this cluster has not finished")]
    Restoring,
    #[error("this cluster has had its own archive, at {0}")]
    HasArchive(String),
    /// Repeating the step decides it again.
    #[error("another request has changed the archive meanwhile")]
    Changed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreDecision {
    /// Append the record. Only then fence the shards, and only then read them.
    Claim(RegisterRecord),
    /// The cluster already has the location, for this archive.
    Continue { archive_id: u64 },
}

/// A location's register, as it was at one read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Register {
    /// The location's own canonical name.
    pub home: String,
    /// The number of the last record, or 0.
    pub last_number: u64,
    /// `None` if the last record is unreadable.
    last_record: Option<RegisterRecord>,
    /// The predecessor of `last_record` exists, and has its `previous_hash`.
    is_linked: bool,
}

impl Register {
    /// `last_record` and `previous_record` are those with `last_number` and the number before it, if they are readable.
    pub fn new(
        home: String,
        last_number: u64,
        last_record: Option<RegisterRecord>,
        previous_record: Option<&RegisterRecord>,
    ) -> Self {
        let previous_hash = previous_record.map_or([0; 32], RegisterRecord::compute_hash);
        let is_linked = last_record.as_ref().is_some_and(|record| record.previous_hash == previous_hash)
            && (last_number == 1 || previous_record.is_some());
        Self { home, last_number, last_record, is_linked }
    }

    /// Returns the register after `record` has been appended to it.
    pub fn with_record(&self, record: RegisterRecord) -> Self {
        Self::new(self.home.clone(), self.last_number + 1, Some(record), self.last_record.as_ref())
    }

    pub fn get_current(&self) -> Option<&RegisterRecord> {
        self.last_record.as_ref().filter(|_| self.is_linked)
    }

    pub fn is_damaged(&self) -> bool {
        self.last_number > 0 && !self.is_linked
    }

    /// Returns the current record, unless it is `Closed`.
    pub fn get_open(&self) -> Option<&RegisterRecord> {
        self.get_current().filter(|record| record.state != ArchiveState::Closed)
    }

    /// Returns the current record if it is that of archive `archive_id` of the cluster, or of a later one.
    pub fn require_own(&self, cluster_id: ClusterId, archive_id: u64) -> Result<&RegisterRecord, RegisterRefusal> {
        match self.get_current() {
            Some(record) if record.archive_id < archive_id => Err(RegisterRefusal::Unregistered),
            Some(record) if record.cluster_id == cluster_id => Ok(record),
            Some(record) => Err(RegisterRefusal::InUse(record.cluster_id)),
            None => Err(RegisterRefusal::Unregistered),
        }
    }

    /// Reports whether a restore has claimed archive `archive_id` of `registrant`. A cluster of another lineage shows
    /// only that the location was emptied and used again.
    pub fn has_claim(&self, registrant: Registrant, archive_id: u64) -> bool {
        self.get_current().is_some_and(|record| {
            record.cluster_id != registrant.cluster_id
                && record.lineage_id == registrant.lineage_id
                && record.archive_id > archive_id
        })
    }

    /// Fails unless the cluster may count a segment of archive `archive_id` as archived, and send a webhook.
    pub fn check_writer(&self, cluster_id: ClusterId, archive_id: u64) -> Result<(), RegisterRefusal> {
        match self.require_own(cluster_id, archive_id)? {
            record if record.archive_id == archive_id && record.state != ArchiveState::Closed => Ok(()),
            record => Err(RegisterRefusal::Closed(record.next_location.clone())),
        }
    }

    /// Returns the current record if the location has every change that a cluster of `lineage_id` has confirmed.
    pub fn require_restorable(&self, lineage_id: LineageId) -> Result<&RegisterRecord, RegisterRefusal> {
        let missing = if self.is_damaged() { RegisterRefusal::Damaged } else { RegisterRefusal::NoArchive };
        let record = self.get_current().ok_or(missing)?;
        match record.state {
            ArchiveState::Closed => Err(RegisterRefusal::Closed(record.next_location.clone())),
            _ if record.home != self.home => Err(RegisterRefusal::Copy(record.home.clone())),
            _ if record.lineage_id != lineage_id => Err(RegisterRefusal::OtherLineage),
            ArchiveState::Prepared => Err(RegisterRefusal::Incomplete),
            ArchiveState::Active => Ok(record),
        }
    }

    /// Decides the restore of a whole cluster without a new lineage. The new archive's id is at least `min_archive_id`.
    pub fn decide_restore(
        &self,
        registrant: Registrant,
        min_archive_id: u64,
    ) -> Result<RestoreDecision, RegisterRefusal> {
        Ok(match self.require_restorable(registrant.lineage_id)? {
            own if own.cluster_id == registrant.cluster_id => RestoreDecision::Continue { archive_id: own.archive_id },
            _ => RestoreDecision::Claim(self.build_first_record(ArchiveState::Active, registrant, min_archive_id)),
        })
    }

    /// Returns the `Prepared` record of a new archive, whose id is at least `min_archive_id`.
    pub fn decide_start(&self, registrant: Registrant, min_archive_id: u64) -> Result<RegisterRecord, RegisterRefusal> {
        match self.get_open() {
            Some(record) => Err(RegisterRefusal::InUse(record.cluster_id)),
            None => Ok(self.build_first_record(ArchiveState::Prepared, registrant, min_archive_id)),
        }
    }

    /// Returns the `Active` record of an archive whose every shard waits for it and is uploaded, or `None` if that is
    /// current already.
    pub fn decide_activation(
        &self,
        cluster_id: ClusterId,
        archive_id: u64,
    ) -> Result<Option<RegisterRecord>, RegisterRefusal> {
        self.check_writer(cluster_id, archive_id)?;
        let prepared = self.get_current().filter(|record| record.state == ArchiveState::Prepared);
        Ok(prepared.map(|record| self.build_next_record(record, ArchiveState::Active, None)))
    }

    /// Returns the record that must be appended before the cluster continues without archive `archive_id`, or `None`
    /// if that archive has ended already.
    pub fn decide_close(
        &self,
        cluster_id: ClusterId,
        archive_id: u64,
        next_location: Option<&str>,
    ) -> Result<Option<RegisterRecord>, RegisterRefusal> {
        let record = self.require_own(cluster_id, archive_id)?;
        if record.state == ArchiveState::Closed || record.archive_id != archive_id {
            return Ok(None);
        }
        // The original would remain `Active`.
        if record.home != self.home {
            return Err(RegisterRefusal::Copy(record.home.clone()));
        }
        Ok(Some(self.build_next_record(record, ArchiveState::Closed, next_location)))
    }

    /// Returns the first record of an archive that release 0.3.0 or earlier has started.
    pub fn decide_migration(
        &self,
        registrant: Registrant,
        archive_id: u64,
        state: ArchiveState,
    ) -> Option<RegisterRecord> {
        (self.last_number == 0).then(|| self.build_first_record(state, registrant, archive_id))
    }

    fn build_first_record(&self, state: ArchiveState, registrant: Registrant, min_archive_id: u64) -> RegisterRecord {
        let (Registrant { cluster_id, lineage_id }, last_record) = (registrant, self.last_record.as_ref());
        RegisterRecord {
            state,
            cluster_id,
            archive_id: min_archive_id.max(last_record.map_or(0, |record| record.archive_id + 1)),
            lineage_id,
            home: self.home.clone(),
            previous_hash: last_record.map_or([0; 32], RegisterRecord::compute_hash),
            next_location: None,
        }
    }

    fn build_next_record(
        &self,
        current: &RegisterRecord,
        state: ArchiveState,
        next_location: Option<&str>,
    ) -> RegisterRecord {
        debug_assert_eq!(self.get_current(), Some(current));
        let (previous_hash, next_location) = (current.compute_hash(), next_location.map(str::to_owned));
        RegisterRecord { state, previous_hash, next_location, ..current.clone() }
    }
}
