//! An empty object that one node writes and the others look for, which shows that they share an unused location.

use bytes::Bytes;
use object_store::PutMode;

use crate::{Repository, Result};

/// It is outside the root, whose creation would let writes fill an empty mount point.
fn build_probe_name(id: u64) -> String {
    format!("homestate-probe-{id:016x}")
}

impl Repository {
    pub async fn write_mount_probe(&self, id: u64) -> Result<()> {
        Ok(self.put_bytes(&build_probe_name(id), Bytes::new(), PutMode::Overwrite).await.map(drop)?)
    }

    pub async fn has_mount_probe(&self, id: u64) -> Result<bool> {
        self.has_object(&build_probe_name(id)).await
    }

    pub async fn delete_mount_probe(&self, id: u64) -> Result<()> {
        self.delete_objects(vec![build_probe_name(id)]).await.map(drop)
    }
}
