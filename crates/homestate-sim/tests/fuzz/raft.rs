//! The frames between Raft peers.
//!
//! Only their decoding is fuzzed. Raft trusts what an authenticated peer says, so a well-formed false message, such
//! as a wrong commit index, is outside the fault model.

use std::{
    collections::{HashMap, HashSet},
    mem::discriminant,
    sync::LazyLock,
};

use homestate_consensus::{
    Priority,
    node::{Header, Membership, Message, Packet, Request},
    simulation::{generate_world, inject_fault},
};
use proptest::{prelude::*, sample::Index};

use crate::mutation::{build_config, generate_edits, mutate_frame};

const SAMPLES_PER_VARIANT: usize = 200;

/// Messages of simulated clusters under faults, grouped by variant. Those of a group differ in length.
static CORPUS: LazyLock<Vec<Vec<Message>>> = LazyLock::new(|| {
    let (mut groups, mut group_indexes) = (Vec::<Vec<Message>>::new(), HashMap::new());
    let mut sampled_lengths = HashSet::new();
    for seed in 0..10 {
        let (mut world, mut backups) = (generate_world(seed), Default::default());
        world.captured = Some(Vec::new());
        world.wait_until_settled();
        world.submit_request(1, Request::GetClusterStatus);
        for _ in 0..100 {
            for leader in world.list_leaders(0) {
                world.propose(0, leader, 8, Priority::Interactive);
                world.submit_request(leader.node, Request::ReadBarrier { shard: 0, term: leader.term });
            }
            world.run_for(200);
            inject_fault(&mut world, 1, &mut backups);
            for (_, _, message) in world.captured.replace(Vec::new()).unwrap() {
                let variant = discriminant(&message);
                let index = *group_indexes.entry(variant).or_insert(groups.len());
                groups.resize_with(group_indexes.len(), Vec::new);
                let length = postcard::experimental::serialized_size(&message).unwrap();
                if groups[index].len() < SAMPLES_PER_VARIANT && sampled_lengths.insert((variant, length)) {
                    groups[index].push(message);
                }
            }
        }
    }
    groups
});

fn list_memberships(message: &Message) -> Vec<postcard::Result<Membership>> {
    let Message::Raft(message) = message else { return Vec::new() };
    message.entries.iter().filter(|entry| entry.is_membership).map(|entry| postcard::from_bytes(&entry.data)).collect()
}

proptest! {
    #![proptest_config(build_config(50_000))]

    #[test]
    fn mutated_packet_is_rejected_or_round_trips(variant: Index, sample: Index, edits in generate_edits()) {
        let message = sample.get(variant.get::<Vec<_>>(&CORPUS)).clone();
        if let Some(packet) = mutate_frame(&Packet { header: Header::default(), messages: vec![message] }, &edits) {
            for membership in packet.messages.iter().flat_map(list_memberships).flatten() {
                prop_assert_eq!(mutate_frame(&membership, &[]), Some(membership));
            }
            prop_assert_eq!(mutate_frame(&packet, &[]), Some(packet));
        }
    }
}

#[test]
fn corpus_has_every_variant_and_a_membership_entry() {
    assert!(CORPUS.len() >= 15, "{} variants", CORPUS.len());
    assert!(CORPUS.iter().flatten().flat_map(list_memberships).any(|membership| membership.is_ok()));
}
