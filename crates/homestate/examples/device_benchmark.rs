//! Measures the device store on a 50 MB household: `device_benchmark [catch-up|year] DIRECTORY`.
//!
//! `catch-up` serves the log from one device to another over TLS on loopback. The receiver is a
//! child process with real disk syncs, so that its memory is its own. `year` applies 365 days of
//! history to one store and prints its size as CSV.

use std::{
    error::Error,
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use homestate::{
    Device, DeviceId, HouseholdId, Options, Principal, Role, Store, Version,
    action::MemoryGuard,
    core::{
        ActorId, Cursor, EpochId,
        batch::{BatchBuilder, Operation, WriteHeader},
        knowledge::Epoch,
        log::Replica,
        record::{Positions, Record},
        wire::LogChunk,
    },
};
use homestate_net::{CertificateAuthority, DeviceIdentity};
use rand::{Rng, SeedableRng, rngs::StdRng};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// With 32-byte keys and values of 338 bytes on average, 50 MB.
const ITEM_COUNT: usize = 135_000;
const BATCH_WRITE_COUNT: usize = 1000;
const EPOCH: Epoch = Epoch { id: EpochId(1), first_position: 1 };

/// Consecutive indexes give unrelated keys, the worst order for the index.
fn format_key(index: usize) -> String {
    format!("memory/{:025x}", (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Stands for the cloud's log.
struct LogGenerator {
    random: StdRng,
    /// The live version of each key.
    versions: Vec<Version>,
    last_version: Version,
    head: Cursor,
}

impl LogGenerator {
    fn new() -> Self {
        let last_version = Version { actor: ActorId(1), sequence: 0 };
        Self { random: StdRng::seed_from_u64(1), versions: Vec::new(), last_version, head: Cursor::default() }
    }

    /// Applies puts to `store` in batches. Those that insert no key overwrite a uniformly random one.
    fn append_writes(&mut self, store: &Store, write_count: usize, insert_share: f64) -> Result {
        for start in (0..write_count).step_by(BATCH_WRITE_COUNT) {
            let (batch_count, mut builder) = (BATCH_WRITE_COUNT.min(write_count - start), BatchBuilder::default());
            (0..batch_count).for_each(|_| self.push_write(&mut builder, insert_share));
            let record = Record {
                positions: Positions::new_contiguous(self.head.position + 1, batch_count),
                batch: builder.finish(),
            };
            let through = Cursor { epoch: EPOCH.id, position: record.positions.get_last() };
            let after = std::mem::replace(&mut self.head, through);
            let chunk = LogChunk {
                after,
                through,
                required_head: None,
                epochs: vec![EPOCH],
                records: vec![record],
                assignments: Vec::new(),
            };
            store.write(|transaction| Ok(transaction.apply_chunk(&chunk)?))?;
        }
        Ok(())
    }

    fn push_write(&mut self, builder: &mut BatchBuilder, insert_share: f64) {
        self.last_version.sequence += 1;
        let (mut index, mut supersedes) = (self.versions.len(), Vec::new());
        if self.random.random_bool(insert_share) {
            self.versions.push(self.last_version);
        } else {
            index = self.random.random_range(0..index);
            supersedes.push(std::mem::replace(&mut self.versions[index], self.last_version));
        }
        // Ten symbols compress about 2.4 times, as the workloads' values do.
        let value: Vec<u8> =
            (0..self.random.random_range(100..=576)).map(|_| self.random.random_range(b'0'..=b'9')).collect();
        let header = WriteHeader {
            version: self.last_version,
            device: DeviceId(9),
            operation: Operation::Put,
            key: &format_key(index),
            supersedes: supersedes.into(),
            read_position: self.head.position,
            timestamp_ms: 1_800_000_000_000 + self.head.position as i64,
            ends_transaction: true,
        };
        builder.push(&header, &value);
    }
}

fn build_options(sync_to_disk: bool) -> Options {
    Options { sync_to_disk, guard: Arc::new(MemoryGuard::default()), ..Options::default() }
}

fn create_device(authority: &CertificateAuthority, directory: &Path, device: u64) -> Result<Device> {
    let principal = Principal { device: DeviceId(device), member: "gisela".to_owned(), role: Role::Owner };
    let now_s = UNIX_EPOCH.elapsed()?.as_secs() as i64;
    let credentials =
        authority.issue_device_credentials(&DeviceIdentity { household: HouseholdId::default(), principal }, now_s)?;
    Ok(Device::create(directory, credentials, Vec::new(), build_options(false))?)
}

async fn run_catch_ups(directory: &Path) -> Result {
    let (authority, receiver_directory) = (CertificateAuthority::generate()?, directory.join("receiver"));
    let (sender, mut generator) = (create_device(&authority, &directory.join("sender"), 1)?, LogGenerator::new());
    create_device(&authority, &receiver_directory, 2)?.close().await;
    let listener = sender.listen_for_peers("127.0.0.1:0").await?;
    for (name, write_count, insert_share) in
        [("bootstrap", ITEM_COUNT, 1.0), ("3 days", 4000, 0.3), ("8 weeks", 60_000, 0.15)]
    {
        generator.append_writes(&sender, write_count, insert_share)?;
        println!("{name}:");
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("receive").arg(&receiver_directory).arg(listener.get_address().to_string());
        assert!(tokio::task::spawn_blocking(move || command.status()).await??.success());
    }
    let receiver = Device::open(&receiver_directory, build_options(true))?;
    assert!(receiver.list("")?.items == sender.list("")?.items, "the receiver differs from the sender");
    Ok(())
}

/// Reads a random key every 100 microseconds until `is_done`, and returns the sorted latencies.
fn measure_reads(device: &Device, is_done: &AtomicBool) -> Vec<Duration> {
    let mut latencies = Vec::new();
    while !is_done.load(Ordering::Relaxed) {
        let (key, start) = (format_key(rand::random_range(0..ITEM_COUNT)), Instant::now());
        device.get(&key).expect("a local read failed");
        latencies.push(start.elapsed());
        std::thread::sleep(Duration::from_micros(100));
    }
    latencies.sort_unstable();
    latencies
}

async fn receive_catch_up(directory: &Path, address: &str) -> Result {
    let start = Instant::now();
    let device = Device::open(directory, build_options(true))?;
    device.get(&format_key(0))?;
    let open_time = start.elapsed();
    let is_done = Arc::new(AtomicBool::new(false));
    let reader = std::thread::spawn({
        let (device, is_done) = (device.clone(), is_done.clone());
        move || measure_reads(&device, &is_done)
    });
    let start = Instant::now();
    let write_count = device.sync_peer(address).await?.received_writes;
    let sync_time = start.elapsed();
    is_done.store(true, Ordering::Relaxed);
    let latencies = reader.join().expect("the reader panicked");
    device.clone().close().await;
    let (status, process_status) = (device.get_status()?, std::fs::read_to_string("/proc/self/status")?);
    let peak_memory = process_status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!(
        "  open and first read {open_time:.1?}; {write_count} writes in {sync_time:.0?} = {:.0}/s; {} reads, p50 {:.0?}, p99 {:.0?}; \
         peak process memory {peak_memory}; stored {:.2} x {:.1} MB live",
        write_count as f64 / sync_time.as_secs_f64(),
        latencies.len(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        status.stored_bytes as f64 / status.live_bytes as f64,
        status.live_bytes as f64 / 1e6,
    );
    Ok(())
}

/// Each day has 50 launches, each a new actor that overwrites 30 items.
fn run_year(directory: &Path) -> Result {
    let (device, mut generator) =
        (create_device(&CertificateAuthority::generate()?, directory, 1)?, LogGenerator::new());
    generator.append_writes(&device, ITEM_COUNT, 1.0)?;
    println!("day,live_bytes,stored_bytes,compressed_value_bytes,actor_table_bytes");
    for day in 0..=365 {
        if day % 30 == 5 {
            let (value_bytes, actor_bytes): (u64, u64) = device.read(|transaction| {
                let sql = "SELECT (SELECT sum(length(value_column)) FROM records), (SELECT sum(pgsize) FROM dbstat WHERE name = 'actors')";
                Ok(transaction.get_connection().query_row(sql, [], |row| Ok((row.get(0)?, row.get(1)?)))?)
            })?;
            let status = device.get_status()?;
            println!("{day},{},{},{value_bytes},{actor_bytes}", status.live_bytes, status.stored_bytes);
        }
        for _ in 0..50 {
            generator.last_version = Version { actor: ActorId(generator.random.random()), sequence: 0 };
            generator.append_writes(&device, 30, 0.0)?;
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["catch-up", directory] => run_catch_ups(tempfile::tempdir_in(directory)?.path()).await,
        ["year", directory] => run_year(tempfile::tempdir_in(directory)?.path()),
        ["receive", directory, address] => receive_catch_up(Path::new(directory), address).await,
        _ => Err("usage: device_benchmark catch-up|year DIRECTORY".into()),
    }
}
