//! The claims by which a restore takes a generation of a shard, and fences the earlier ones.

use homestate_core::{HouseholdId, restore::Generation};
use homestate_storage::ShardChange;

use crate::{
    BackupError, ClusterId, LedShard, Repository, Result, ShardEntry, error::ignore_damage, layout::*,
    repository::encode_object,
};

/// Takes a generation of the shard above `known_generation` and every other one, by a conditional write.
///
/// The ownership check and the reservation follow the listings. So a claim that is written late is below that of the
/// next leader or owner, and does not fence it.
pub(crate) async fn claim_generation(
    repository: &Repository,
    target: &impl LedShard,
    known_generation: Generation,
    household: Option<HouseholdId>,
) -> Result<Generation> {
    let (cluster, shard) = (target.get_cluster_id(), target.get_shard());
    let generation = known_generation.max(find_last_generation(repository, shard).await?).0 + 1;
    repository.check_ownership(cluster).await?;
    target.commit_entry(ShardEntry::Change(ShardChange::ReserveGeneration(Generation(generation)))).await?;
    let claim = GenerationClaim { cluster, nonce: rand::random(), household };
    match repository.claim_object(&locate_generations(shard).build_name([generation]), encode_object(&claim)).await? {
        true => Ok(Generation(generation)),
        false => Err(BackupError::build_interrupted(shard, format!("another restore took generation {generation}"))),
    }
}

/// Returns the highest generation of `shard` that is claimed or backed up here.
pub(crate) async fn find_last_generation(repository: &Repository, shard: u32) -> Result<Generation> {
    let claimed = repository.list_numbers(&locate_generations(shard)).await?.pop().map(|[generation]| generation);
    let backed_up = repository.list_numbers(&locate_manifests(shard)).await?.pop().map(|[generation, _]| generation);
    Ok(Generation(claimed.max(backed_up).unwrap_or(0)))
}

pub(crate) async fn has_own_claim(
    repository: &Repository,
    cluster: ClusterId,
    shard: u32,
    generation: Generation,
) -> Result<bool> {
    let name = locate_generations(shard).build_name([generation.0]);
    let claim = ignore_damage(repository.read_object::<GenerationClaim>(&name).await)?;
    Ok(claim.is_some_and(|claim| claim.cluster == cluster && claim.household.is_none()))
}

/// Fails if a restore has replaced the copy of `shard` that has `generation`.
pub async fn check_generation(repository: &Repository, shard: u32, generation: Generation) -> Result<()> {
    for ([later], object) in repository.list_objects(&locate_generations(shard), Some([generation.0])).await? {
        let is_shard_restore = match ignore_damage(repository.read_object::<GenerationClaim>(&object.name).await)? {
            Some(claim) => claim.household.is_none(),
            None => repository.has_object(&locate_served_generations(shard).build_name([later])).await?,
        };
        if is_shard_restore {
            return Err(BackupError::Fenced { shard, generation: Generation(later) });
        }
    }
    Ok(())
}
