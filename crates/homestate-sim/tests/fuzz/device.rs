//! The frames of a slow link, packed and fragmented, as a real store and an authority exchange them.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use homestate::{Exchange, Options, SeededRandom, Store, Write, action::MemoryGuard};
use homestate_core::{limits::MAX_MESSAGE_BYTES, wire::Message};
use proptest::{prelude::*, sample::Index};
use rand::{Rng as _, SeedableRng, rngs::SmallRng};

use crate::{
    cloud::{Cloud, build_principal},
    mutation::{build_config, generate_edits, mutate_frame},
    server::check_mutated_session,
};

/// One session of [`create_subject`], from a household with no other device.
static UPLOAD: LazyLock<Vec<Message>> = LazyLock::new(|| Link::open(create_subject(), &mut Cloud::new()).sent);
/// What [`create_subject`] receives in each step: a staged catch-up, its own writes' positions and a large push.
static DOWNLOAD: LazyLock<Vec<Vec<Message>>> = LazyLock::new(|| {
    let mut cloud = Cloud::new();
    let mut writer = Link::open(create_store(2), &mut cloud);
    for _ in 0..2 {
        save_items(&writer.store, "overwritten", 40);
        writer.run_until_idle(&mut cloud);
    }
    cloud.log.compact().unwrap();
    let mut subject = Link::open(create_subject(), &mut cloud);
    save_items(&writer.store, "pushed", 300);
    writer.run_until_idle(&mut cloud);
    subject.run_until_idle(&mut cloud);
    subject.received
});

fn create_store(device: u64) -> Store {
    let (random, guard) = (Arc::new(SeededRandom::new(device)), Arc::new(MemoryGuard::default()));
    Store::create_in_memory(build_principal(device), &Options { random, guard, ..Options::default() }).unwrap()
}

/// Every call gives the unsent writes the same versions, so a recorded download fits each result.
fn create_subject() -> Store {
    let store = create_store(1);
    save_items(&store, "own", 40);
    store
}

/// The keys are long and the values are short, so that most edits hit a column that is parsed.
fn save_items(store: &Store, prefix: &str, item_count: usize) {
    let mut random = SmallRng::seed_from_u64(1);
    let build_write = |_| Write::put(format!("{prefix}/{:x}/conversation", random.random::<u128>()), "value");
    store.save_transaction(&Vec::from_iter((0..item_count).map(build_write))).unwrap();
}

fn create_exchange() -> Exchange {
    Exchange::for_cloud().with_round_trip(Duration::from_millis(100))
}

struct Link {
    store: Store,
    exchange: Exchange,
    session: u64,
    sent: Vec<Message>,
    received: Vec<Vec<Message>>,
}

impl Link {
    fn open(store: Store, cloud: &mut Cloud) -> Self {
        let session = cloud.open_session(store.get_principal().clone());
        let mut link = Self { store, exchange: create_exchange(), session, sent: Vec::new(), received: Vec::new() };
        link.run_until_idle(cloud);
        link
    }

    fn run_until_idle(&mut self, cloud: &mut Cloud) {
        let mut incoming = Vec::new();
        loop {
            self.received.push(incoming.clone());
            let step = self.exchange.run_step(&self.store, incoming, usize::MAX);
            assert!(step.error.is_none(), "{:?}", step.error);
            self.sent.extend(step.messages.clone());
            incoming = cloud.exchange_messages(self.session, step.messages);
            if incoming.is_empty() {
                return;
            }
        }
    }
}

/// Returns a new subject after it has received `steps`, or those before the first error.
fn replay_download(steps: Vec<Vec<Message>>) -> (Store, Option<homestate::Error>) {
    let (store, mut exchange) = (create_subject(), create_exchange());
    let error = steps.into_iter().find_map(|messages| exchange.run_step(&store, messages, usize::MAX).error);
    (store, error)
}

fn find_packed_upload() -> usize {
    UPLOAD.iter().position(|message| matches!(message, Message::Packed(_))).expect("the upload is packed")
}

proptest! {
    #![proptest_config(build_config(3_000))]

    #[test]
    fn mutated_packed_upload_never_leaves_an_unreadable_log(edits in generate_edits()) {
        check_mutated_session(UPLOAD.clone(), find_packed_upload(), &edits)?;
    }

    #[test]
    fn mutated_download_never_leaves_an_unusable_store(index: Index, edits in generate_edits()) {
        let mut steps = DOWNLOAD.clone();
        let mut messages: Vec<_> = steps.iter_mut().flatten().collect();
        let message = index.get_mut(&mut messages);
        if let Some(mutated) = mutate_frame(&**message, &edits) {
            **message = mutated;
            let (store, _) = replay_download(steps);
            store.list("")?;
            store.put("later", "value")?;
            prop_assert!(store.get("later")?.item.iter_values().eq([b"value".as_slice()]));
        }
    }
}

#[test]
fn unmutated_download_has_every_bulk_message_and_applies() {
    let has_message = |is_match: fn(&Message) -> bool| DOWNLOAD.iter().flatten().any(is_match);
    assert!(has_message(|message| matches!(message, Message::Packed(_))));
    assert!(has_message(|message| matches!(message, Message::Fragment { .. })));
    assert!(has_message(|message| matches!(message, Message::CatchUpEnd(_))));
    let (store, error) = replay_download(DOWNLOAD.clone());
    assert!(error.is_none(), "{error:?}");
    assert_eq!(store.list("").unwrap().items.len(), 380);
}

/// One message of the largest size takes half of the heap cap, which the tests of a process share.
#[test]
fn fragments_without_a_last_one_end_the_session_at_the_message_limit() {
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--ignored", "--exact", "device::receive_endless_fragments"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
}

#[test]
#[ignore = "the previous test runs it in a process of its own"]
fn receive_endless_fragments() {
    use homestate_core::wire::{Fragment, FragmentKind};
    const FRAGMENT_BYTES: usize = 1 << 20;
    let (kind, bytes) =
        (FragmentKind::Windowed { remaining_bytes: 1, prefix_hash: None }, bytes::Bytes::from(vec![0; FRAGMENT_BYTES]));
    let build_step = |offset| vec![Message::Fragment(Fragment { kind, offset: offset as u32, bytes: bytes.clone() })];
    let (_, error) = replay_download((0..=MAX_MESSAGE_BYTES).step_by(FRAGMENT_BYTES).map(build_step).collect());
    assert!(error.unwrap().to_string().contains("a fragmented message exceeds"));
}
