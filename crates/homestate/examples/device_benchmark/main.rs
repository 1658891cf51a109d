//! Measures the device store on a 50 MB household: `device_benchmark catch-up DIRECTORY`.
//!
//! `catch-up` serves the log from one device to another over TLS on loopback. The receiver is a
//! child process with real disk syncs, so that its memory is its own.
//! `operations DIRECTORY ITEM_COUNT` prints the CPU time of each store operation of a reconnect and of a live session.

mod generator;
mod operations;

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

use homestate::{Device, DeviceId, HouseholdId, Options, Principal, Role, action::MemoryGuard};
use homestate_net::{CertificateAuthority, DeviceIdentity};
use rustix::time::{ClockId, clock_gettime};

use crate::generator::{LogGenerator, format_key};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// With 32-byte keys and values of 338 bytes on average, 50 MB.
const ITEM_COUNT: usize = 135_000;

fn get_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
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
        move || (measure_reads(&device, &is_done), get_cpu_time(ClockId::ThreadCPUTime))
    });
    let (start, initial_cpu_time) = (Instant::now(), get_cpu_time(ClockId::ProcessCPUTime));
    let write_count = device.sync_peer(address).await?.received_writes;
    let sync_time = start.elapsed();
    is_done.store(true, Ordering::Relaxed);
    let (latencies, reader_cpu_time) = reader.join().expect("the reader panicked");
    device.clone().close().await;
    let cpu_time = get_cpu_time(ClockId::ProcessCPUTime) - initial_cpu_time - reader_cpu_time;
    let (status, process_status) = (device.get_status()?, std::fs::read_to_string("/proc/self/status")?);
    let get_field = |name| process_status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim();
    let (peak_memory, code_memory) = (get_field("VmHWM:"), get_field("RssFile:"));
    println!(
        "  open and first read {open_time:.1?}; {write_count} writes in {sync_time:.1?} = {:.0}/s, CPU {cpu_time:.1?}; {} reads, p50 {:.1?}, p99 {:.1?}; \
         peak process memory {peak_memory}, of which mapped code {code_memory}; stored {:.2} x {:.1} MB live",
        write_count as f64 / sync_time.as_secs_f64(),
        latencies.len(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        status.stored_bytes as f64 / status.live_bytes as f64,
        status.live_bytes as f64 / 1e6,
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["catch-up", directory] => run_catch_ups(tempfile::tempdir_in(directory)?.path()).await,
        ["operations", directory, item_count] => {
            operations::measure_operations(tempfile::tempdir_in(directory)?.path(), item_count.parse()?)
        }
        ["receive", directory, address] => receive_catch_up(Path::new(directory), address).await,
        _ => Err("usage: device_benchmark catch-up DIRECTORY | operations DIRECTORY ITEM_COUNT".into()),
    }
}
