//! How often a gated action syncs the disk. Over a socket that depends on how the messages are batched, so this counts the
//! commits of the WAL and the writes of the guard in a world with a fixed order.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use homestate::{
    Options, Store,
    action::{Action, Executor, GuardWrite, MemoryGuard, RollbackGuard},
};
use homestate_core::escrow::{GuardState, HolderId};

use crate::world::*;

/// The end-to-end tests count them on the real program.
const SYNCS_PER_COMMIT: usize = 3;

/// Counts the writes for each of which a `FileGuard` syncs its file.
#[derive(Clone, Debug, Default)]
struct CountingGuard {
    inner: Arc<MemoryGuard>,
    write_count: Arc<AtomicUsize>,
}

impl RollbackGuard for CountingGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        self.inner.load_state(holder, directory)
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        self.write_count.fetch_add(1, SeqCst);
        self.inner.store_state(holder, directory, state)
    }

    fn prepare_state_and_download_count(
        &self,
        holder: HolderId,
        directory: Option<&Path>,
        state: &GuardState,
        count: u64,
    ) -> io::Result<Option<GuardWrite>> {
        let (guard, directory, state) = (self.clone(), directory.map(Path::to_owned), state.clone());
        Ok(Some(Box::new(move || {
            guard.store_state(holder, directory.as_deref(), &state)?;
            guard.inner.store_download_count(holder, directory.as_deref(), count)
        })))
    }
}

/// Counts the frames that end a commit. The format is in section 4 of <https://www.sqlite.org/fileformat2.html>.
fn count_wal_commits(directory: &Path) -> usize {
    let wal = fs::read(directory.join("store.sqlite-wal")).unwrap();
    let (header, frames) = wal.split_at(32);
    let page_bytes = u32::from_be_bytes(header[8..12].try_into().unwrap()) as usize;
    frames.chunks_exact(24 + page_bytes).filter(|frame| frame[4..8] != [0; 4] && frame[8..16] == header[16..24]).count()
}

#[test]
fn a_gated_action_syncs_a_fixed_number_of_times() {
    let (directory, guard, mut world) = (tempfile::tempdir().unwrap(), CountingGuard::default(), World::create());
    let index = world.enroll_device();
    let device = &mut world.devices[index];
    let options = Options { guard: Arc::new(guard.clone()), clock: device.clock.clone(), ..Options::default() };
    device.store = Store::create(directory.path(), device.store.get_principal().clone(), &options).unwrap();
    world.register_handler(index);
    world.connect(index);
    assert_committed(&world.submit(index, Action::new("first", "book")));
    let count_syncs = || SYNCS_PER_COMMIT * count_wal_commits(directory.path()) + guard.write_count.load(SeqCst);

    let initial_count = count_syncs();
    assert_committed(&world.submit(index, Action::new("without-effect", "book")));
    let count_without_effect = count_syncs() - initial_count;

    let initial_count = count_syncs();
    let action = Action { executor: Executor::Device, ..Action::new("with-effect", "book") };
    world.get_store(index).submit_action(action).unwrap();
    world.step_device(index, Vec::new());
    // An effect starts after the reply, before the log that follows it is applied.
    let has_started = world.take_cloud_messages(index).into_iter().any(|message| {
        world.step_device(index, vec![message]);
        !world.get_store(index).take_started_effects().is_empty()
    });
    assert!(has_started);
    assert_eq!((count_without_effect, count_syncs() - initial_count), (8, 8));
}
