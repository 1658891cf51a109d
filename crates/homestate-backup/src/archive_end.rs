//! Compares how far a location and a copy of it have got.

use futures::{StreamExt, TryStreamExt};
use homestate_storage::StreamLengths;

use crate::{BackupError, BackupId, Repository, Result, catalog::REQUEST_CONCURRENCY, layout::locate_stream_lengths};

#[derive(Debug)]
pub struct ArchiveEnd {
    last_backup: Option<BackupId>,
    stream_lengths: StreamLengths,
}

impl ArchiveEnd {
    /// Reports whether `other` has no later backup and no further segment.
    pub fn includes(&self, other: &Self) -> bool {
        let get_length = |stream| self.stream_lengths.get(stream).copied().unwrap_or(0);
        self.last_backup >= other.last_backup
            && other.stream_lengths.iter().all(|(stream, length)| get_length(stream) >= *length)
    }
}

impl Repository {
    pub async fn read_archive_end(&self) -> Result<ArchiveEnd> {
        let streams = self.list_numbers(&locate_stream_lengths()).await?;
        let reads = futures::stream::iter(streams).map(|[stream]| async move {
            Ok::<_, BackupError>((stream, self.read_stream_length(stream).await?.unwrap_or(0)))
        });
        let stream_lengths = reads.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        Ok(ArchiveEnd { last_backup: self.list_summary_ids().await?.pop(), stream_lengths })
    }
}
