//! Backs up and archives a changing shard, restores it elsewhere, and compares it with the reference log.

mod archive;
mod backups;
mod directories;
mod exports;
mod late_steps;
mod lost_objects;
mod model;
mod node;
mod packs;
mod s3_requests;
mod sessions;
#[path = "../../../homestate-storage/tests/support/mod.rs"]
mod support;
