//! Writes the packs of one backup of a shard, and copies earlier ones without the documents that it no longer uses.
//!
//! A pack is never changed, and a prune deletes it once no kept manifest lists it. So a copy is how a backup stops
//! listing a pack that is mostly unused, or that may hold a deleted household.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_core::HouseholdId;
use tokio::task::JoinSet;

use crate::{
    BackupError, Repository, Result,
    layout::{DataObject, locate_data},
    manifest::{Blob, HouseholdBackup, Pack},
};

/// A pack takes no further document once it has this size. Each deletion of a household copies packs of about this size.
const PACK_BYTES: usize = 1 << 20;
/// A larger document is an object of its own, and is never copied.
const MAX_SHARED_BLOB_BYTES: usize = 256 << 10;
/// A copy for space must free at least this much.
const MIN_RECLAIMED_BYTES: u64 = 64 << 10;
const TRANSFER_CONCURRENCY: usize = 4;

pub(crate) struct PackWriter {
    repository: Repository,
    shard: u32,
    /// Of the manifest, and in each new pack's name. A prune leaves those packs alone until the manifest exists.
    sequence: u64,
    /// The previous backup's and then the new ones, whose objects are complete only after [`Self::flush_packs`].
    pub packs: Vec<Pack>,
    /// The index and the content of the pack that takes small documents.
    open_pack: Option<(usize, Vec<u8>)>,
    uploads: JoinSet<Result<(usize, DataObject)>>,
    /// The uploads that have not succeeded. The call that reported a failure may have been for another household.
    incomplete_count: usize,
    pub uploaded_bytes: u64,
}

impl PackWriter {
    pub fn new(repository: &Repository, shard: u32, sequence: u64, packs: Vec<Pack>) -> Self {
        let (repository, uploads) = (repository.clone(), JoinSet::new());
        Self { repository, shard, sequence, packs, open_pack: None, uploads, incomplete_count: 0, uploaded_bytes: 0 }
    }

    /// `document` is from [`encode_object`](crate::repository::encode_object).
    pub async fn add_blob(&mut self, household: HouseholdId, document: Bytes) -> Result<Blob> {
        let (byte_count, suffix) = (document.len() as u64, household.suffix);
        if document.len() > MAX_SHARED_BLOB_BYTES {
            let pack = self.add_pack(self.sequence, [suffix; 2]);
            return self.start_upload(pack, document).await.map(|()| Blob { pack, offset: 0, byte_count });
        }
        let (pack, mut content) =
            self.open_pack.take().unwrap_or_else(|| (self.add_pack(self.sequence, [suffix; 2]), Vec::new()));
        let (offset, [lowest, highest]) = (content.len() as u64, self.packs[pack].suffixes);
        self.packs[pack].suffixes = [lowest.min(suffix), highest.max(suffix)];
        content.extend_from_slice(&document);
        match content.len() < PACK_BYTES {
            true => self.open_pack = Some((pack, content)),
            false => self.start_upload(pack, content.into()).await?,
        }
        Ok(Blob { pack, offset, byte_count })
    }

    fn add_pack(&mut self, read_at_ms: u64, suffixes: [u64; 2]) -> usize {
        let name = locate_data(self.shard).build_name([self.sequence, rand::random()]);
        self.packs.push(Pack { object: DataObject::new(name, 0, None), read_at_ms, suffixes });
        self.packs.len() - 1
    }

    async fn start_upload(&mut self, pack: usize, content: Bytes) -> Result<()> {
        self.incomplete_count += 1;
        self.wait_for_uploads(TRANSFER_CONCURRENCY - 1).await?;
        let (repository, name) = (self.repository.clone(), self.packs[pack].object.name.clone());
        self.uploads.spawn(async move { Ok((pack, repository.write_bytes(name, content).await?)) });
        Ok(())
    }

    async fn wait_for_uploads(&mut self, max_remaining_count: usize) -> Result<()> {
        while self.uploads.len() > max_remaining_count {
            let result = self.uploads.join_next().await.expect("the set is not empty");
            let (pack, object) = result.map_err(|error| BackupError::build_interrupted(self.shard, error))??;
            self.incomplete_count -= 1;
            self.uploaded_bytes += object.byte_count;
            self.packs[pack].object = object;
        }
        Ok(())
    }

    /// Returns once every document is in the store.
    pub async fn flush_packs(&mut self) -> Result<()> {
        if let Some((pack, content)) = self.open_pack.take() {
            self.start_upload(pack, content.into()).await?;
        }
        self.wait_for_uploads(0).await?;
        (self.incomplete_count == 0)
            .then_some(())
            .ok_or_else(|| BackupError::build_interrupted(self.shard, "an upload failed"))
    }

    /// Leaves in `packs` exactly those that `households` use, and changes their blobs to match. None of them then has a
    /// document of `deleted_suffixes`, or is mostly unused. A copy for space uploads less than it frees.
    pub async fn compact_packs(
        &mut self,
        households: &mut [HouseholdBackup],
        deleted_suffixes: &BTreeSet<u64>,
    ) -> Result<()> {
        self.flush_packs().await?;
        let mut blobs_by_pack = Vec::from_iter(self.packs.iter().map(|_| Vec::new()));
        for household in households.iter_mut() {
            let suffix = household.id.suffix;
            household.iter_blobs_mut().for_each(|blob| blobs_by_pack[blob.pack].push((suffix, blob)));
        }
        let mut copies = Vec::new();
        for (pack, blobs) in
            std::mem::take(&mut self.packs).into_iter().zip(blobs_by_pack).filter(|(_, blobs)| !blobs.is_empty())
        {
            let used_bytes: u64 = blobs.iter().map(|(_, blob)| blob.byte_count).sum();
            let unused_bytes = pack.object.byte_count - used_bytes;
            let may_have_deleted = deleted_suffixes.range(pack.suffixes[0]..=pack.suffixes[1]).next().is_some();
            if unused_bytes > 0 && may_have_deleted || unused_bytes > used_bytes.max(MIN_RECLAIMED_BYTES) {
                copies.push((pack, blobs));
            } else {
                blobs.into_iter().for_each(|(_, blob)| blob.pack = self.packs.len());
                self.packs.push(pack);
            }
        }
        let (repository, names) = (self.repository.clone(), copies.iter().map(|(pack, _)| pack.object.name.clone()));
        let reads = futures::stream::iter(Vec::from_iter(names)).map(move |name| {
            let repository = repository.clone();
            async move { repository.read_bytes(&name).await }
        });
        let mut contents = reads.buffered(TRANSFER_CONCURRENCY);
        for (original, blobs) in copies {
            let original_content = contents.try_next().await?.expect("each copy has a read");
            let suffixes = [blobs[0].0, blobs[blobs.len() - 1].0];
            let (pack, mut content) = (self.add_pack(original.read_at_ms, suffixes), Vec::new());
            for (_, blob) in blobs {
                let document = original_content.get(blob.offset as usize..(blob.offset + blob.byte_count) as usize);
                (blob.pack, blob.offset) = (pack, content.len() as u64);
                content
                    .extend(document.ok_or_else(|| BackupError::build_damaged(&original.object.name, "it is short"))?);
            }
            self.start_upload(pack, content.into()).await?;
        }
        self.flush_packs().await
    }
}
