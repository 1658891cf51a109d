//! The backup of one shard: its manifest, the index of its households, and the packs that hold their data.
//!
//! The manifest's object has all that a prune or a backup of no change reads. The index is a second object, which later
//! backups of a large shard share while no household changes. Releases before 0.4.0 wrote one object, and no packs.

use std::collections::BTreeMap;

use homestate_core::{Cursor, HouseholdId, Position, membership::directory::is_directory, restore::Generation};
use homestate_storage::{ArchiveSession, StorageError, decode_versioned_document, encode_versioned_document};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    BackupError, BackupId, ClusterId, Repository, Result,
    error::ignore_damage,
    layout::{DataObject, ManifestId, StreamId, locate_manifests},
    legacy::decode_unpacked_manifest,
};

/// The checksum does not cover the version, so this differs from 1 and from 2 in two bits.
const MANIFEST_VERSION: u32 = 4;
/// No backup reuses an older pack, because it may hold values that have since been deleted.
const MAX_REUSE_AGE_MS: u64 = 30 * 24 * 3600 * 1000;

/// The default is an empty shard.
#[derive(Clone, Debug, Default)]
pub(crate) struct Manifest {
    pub header: ManifestHeader,
    /// In the order of their ids.
    pub households: Vec<HouseholdBackup>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ManifestHeader {
    pub cluster: Option<ClusterId>,
    pub backup: BackupId,
    pub generation: Generation,
    /// The session whose segments continue this backup.
    pub session: Option<ArchiveSession>,
    /// The backup includes the effect of every Raft entry through this index.
    pub applied_index: u64,
    /// It includes nothing that was committed after this Unix time.
    pub finished_at_ms: u64,
    /// For each stream, the first segment that it may not include.
    pub stream_offsets: BTreeMap<StreamId, u64>,
    /// The streams that had lost their length before this backup, which covers whatever they lost with it.
    pub unbounded_streams: Vec<StreamId>,
    pub deleted_households: Vec<HouseholdId>,
    /// Exactly those that a household uses.
    pub packs: Vec<Pack>,
}

/// A data object. It is a sequence of documents, each with its own checksum, so a damaged byte affects one household.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub object: DataObject,
    /// The Unix time of the backup that read its documents from a replica, or 0 if none may reuse it. A copy keeps it.
    pub read_at_ms: u64,
    /// The lowest and the highest suffix of the households that have a document in it, used or not.
    pub suffixes: [u64; 2],
}

/// One document of a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Blob {
    /// An index into [`ManifestHeader::packs`].
    pub pack: usize,
    pub offset: u64,
    pub byte_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HouseholdBackup {
    pub id: HouseholdId,
    pub head: Cursor,
    /// In position order. Together they hold every write that is live at `head`.
    pub chunks: Vec<Chunk>,
    /// A [`HouseholdState`](crate::layout::HouseholdState). `None` in a placeholder.
    pub state: Option<Blob>,
}

/// A list of records, of which the writes after `after` count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub after: Position,
    pub records: Blob,
}

/// What a manifest says of its index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexSummary {
    /// Without the directory and the placeholders.
    pub household_count: u64,
    pub placeholders: Vec<HouseholdId>,
    /// From [`hash_heads`].
    pub heads_hash: [u8; 32],
    /// The earliest [`HouseholdBackup::get_expiry_ms`].
    pub expires_at_ms: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum IndexSource {
    Object(DataObject),
    /// In the manifest of an earlier release.
    Inline(Vec<HouseholdBackup>),
}

/// A manifest whose index has not been read.
#[derive(Clone, Debug)]
pub(crate) struct ManifestRoot {
    pub header: ManifestHeader,
    pub summary: IndexSummary,
    pub index: IndexSource,
}

impl std::ops::Deref for Manifest {
    type Target = ManifestHeader;

    fn deref(&self) -> &ManifestHeader {
        &self.header
    }
}

impl Manifest {
    pub fn find_household(&self, household: HouseholdId) -> Option<&HouseholdBackup> {
        self.households.iter().find(|backup| backup.id == household)
    }

    pub fn has_placeholder(&self, household: HouseholdId) -> bool {
        self.find_household(household).is_some_and(HouseholdBackup::is_placeholder)
    }
}

impl IndexSummary {
    pub fn new(households: &[HouseholdBackup], packs: &[Pack]) -> Self {
        let (placeholders, intact): (Vec<_>, Vec<_>) = households.iter().partition(|other| other.is_placeholder());
        Self {
            household_count: intact.iter().filter(|backup| !is_directory(backup.id)).count() as u64,
            placeholders: placeholders.iter().map(|backup| backup.id).collect(),
            heads_hash: hash_heads(intact.iter().map(|backup| (backup.id, backup.head))),
            expires_at_ms: intact.iter().map(|backup| backup.get_expiry_ms(packs)).min().unwrap_or(u64::MAX),
        }
    }
}

impl HouseholdBackup {
    /// Stands for a household that could not be read, so that no restore takes it for absent.
    pub fn build_placeholder(id: HouseholdId) -> Self {
        Self { id, head: Cursor { position: 1, ..Cursor::default() }, chunks: Vec::new(), state: None }
    }

    pub fn is_placeholder(&self) -> bool {
        self.state.is_none()
    }

    pub fn iter_blobs(&self) -> impl Iterator<Item = Blob> {
        self.chunks.iter().map(|chunk| chunk.records).chain(self.state)
    }

    pub fn iter_blobs_mut(&mut self) -> impl Iterator<Item = &mut Blob> {
        self.chunks.iter_mut().map(|chunk| &mut chunk.records).chain(&mut self.state)
    }

    /// Returns the last Unix time at which a backup may reuse it. That varies, so households do not all expire at once.
    pub fn get_expiry_ms(&self, packs: &[Pack]) -> u64 {
        let max_age_ms = MAX_REUSE_AGE_MS - self.id.suffix % (MAX_REUSE_AGE_MS / 2);
        self.iter_blobs().map(|blob| packs[blob.pack].read_at_ms + max_age_ms).min().unwrap_or(0)
    }
}

pub(crate) fn hash_heads(heads: impl Iterator<Item = (HouseholdId, Cursor)>) -> [u8; 32] {
    let numbers = heads.flat_map(|(id, head)| [id.suffix, head.epoch.0, head.position]);
    numbers.fold(Sha256::new(), |hasher, number| hasher.chain_update(number.to_le_bytes())).finalize().into()
}

pub(crate) fn encode_manifest(header: &ManifestHeader, summary: &IndexSummary, index: &DataObject) -> bytes::Bytes {
    encode_versioned_document(MANIFEST_VERSION, &(header, summary, index)).into()
}

impl ManifestRoot {
    pub async fn read(repository: &Repository, shard: u32, id: ManifestId) -> Result<Self> {
        let name = locate_manifests(shard).build_name(id);
        let bytes = repository.read_bytes(&name).await?;
        match decode_versioned_document(MANIFEST_VERSION, name.as_ref(), &bytes) {
            Ok((header, summary, index)) => Ok(Self { header, summary, index: IndexSource::Object(index) }),
            Err(StorageError::Corrupt { cause, .. }) => Err(BackupError::build_damaged(&name, cause)),
            Err(_) => {
                let manifest = decode_unpacked_manifest(&name, &bytes)?;
                let summary = IndexSummary::new(&manifest.households, &manifest.packs);
                Ok(Self { header: manifest.header, summary, index: IndexSource::Inline(manifest.households) })
            }
        }
    }

    /// Returns `None` if it is damaged, too.
    pub async fn read_newest(repository: &Repository, shard: u32) -> Result<Option<Self>> {
        let Some(id) = repository.list_numbers(&locate_manifests(shard)).await?.pop() else { return Ok(None) };
        ignore_damage(Self::read(repository, shard, id).await)
    }

    pub fn get_index_object(&self) -> Option<&DataObject> {
        match &self.index {
            IndexSource::Object(object) => Some(object),
            IndexSource::Inline(_) => None,
        }
    }

    pub async fn load_index(self, repository: &Repository) -> Result<Manifest> {
        let object = match self.index {
            IndexSource::Inline(households) => return Ok(Manifest { header: self.header, households }),
            IndexSource::Object(object) => object,
        };
        let (households, packs): (Vec<HouseholdBackup>, _) =
            (repository.read_object(&object.name).await?, &self.header.packs);
        let is_own = households.iter().flat_map(HouseholdBackup::iter_blobs).all(|blob| blob.pack < packs.len())
            && IndexSummary::new(&households, packs).heads_hash == self.summary.heads_hash;
        let manifest = Manifest { header: self.header, households };
        is_own.then_some(manifest).ok_or_else(|| BackupError::build_damaged(&object.name, "it is another backup's"))
    }
}

pub(crate) async fn read_manifest(repository: &Repository, shard: u32, id: ManifestId) -> Result<Manifest> {
    ManifestRoot::read(repository, shard, id).await?.load_index(repository).await
}

/// Returns `None` if the shard has no manifest, or its newest is damaged.
pub(crate) async fn read_newest_header(repository: &Repository, shard: u32) -> Result<Option<ManifestHeader>> {
    Ok(ManifestRoot::read_newest(repository, shard).await?.map(|root| root.header))
}
