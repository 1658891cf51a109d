//! Several devices return at once with the history that a hub has relayed among them.

use homestate::Write;
use homestate_core::view::ItemView;

use super::{timed::*, *};

const DEVICE_COUNT: usize = 5;
const HUB: usize = 3;
/// By device index.
const HOUSEHOLD_LINKS: [LinkProfile; DEVICE_COUNT] = [LAPTOP_LINK, PHONE_LINK, WATCH_LINK, HUB_LINK, PHONE_LINK];

/// Lets the devices write 8,000 items in 8 intervals, after each of which they all sync with the hub.
fn create_outage() -> TimedWorld {
    let (mut world, mut random) = (World::create_with_devices(DEVICE_COUNT), StdRng::seed_from_u64(1));
    for interval in 0..8 {
        for (index, number) in (0..DEVICE_COUNT).flat_map(|index| (0..100).map(move |number| (index, number))) {
            let build_write = |part| Write {
                key: format!("memory/{interval}/{index}/{number}/{part}"),
                value: Some(generate_text(&mut random, 300).into()),
                replaces: None,
            };
            world.get_store(index).save_transaction(&[0, 1].map(build_write)).unwrap();
        }
        let others = (0..DEVICE_COUNT).filter(|index| *index != HUB);
        others.clone().chain(others).for_each(|index| world.sync_peers(index, HUB));
    }
    world.sync_peers(HUB, LAPTOP);
    world.advance_time(1);
    TimedWorld::new(world)
}

/// Connects each device at its time. Returns the uploaded bytes, and the time until the cloud has confirmed every write
/// to the last device.
fn reconnect_devices(arrivals: &[(i64, usize, LinkProfile)]) -> (usize, i64) {
    let (mut timed, mut elapsed_ms) = (create_outage(), 0);
    for &(time_ms, index, profile) in arrivals {
        timed.run_for(time_ms - std::mem::replace(&mut elapsed_ms, time_ms));
        timed.connect(index, profile);
    }
    elapsed_ms +=
        timed.run_until(|timed| arrivals.iter().all(|(_, index, _)| timed.count_unsynced_writes(*index) == 0));
    timed.run_for(1000);
    assert_eq!(timed.world.log.list_items("memory/", None, usize::MAX).unwrap().len(), 8000);
    (timed.count_uploaded_bytes(), elapsed_ms)
}

#[test]
fn household_uploads_its_history_about_once_and_at_the_speed_of_its_fastest_link() {
    let (hub_bytes, hub_ms) = reconnect_devices(&[(0, HUB, HUB_LINK)]);
    let mut results = Vec::new();
    for (order, gap_ms) in [
        ([3, 0, 1, 4, 2], 0),
        ([2, 4, 1, 0, 3], 0),
        ([3, 0, 1, 4, 2], 70),
        ([2, 4, 1, 0, 3], 150),
        ([1, 4, 3, 2, 0], 100),
    ] {
        let arrivals =
            Vec::from_iter((0..).zip(order).map(|(rank, index)| (rank * gap_ms, index, HOUSEHOLD_LINKS[index])));
        let hub_arrival_ms = arrivals.iter().find(|(_, index, _)| *index == HUB).unwrap().0;
        let (byte_count, elapsed_ms) = reconnect_devices(&arrivals);
        results.push((byte_count * 100 / hub_bytes, elapsed_ms - hub_arrival_ms - hub_ms));
    }
    // Only a faster device that arrives later repeats bytes: those that the previous uploader has in flight.
    assert!(results[..3].iter().all(|&(percentage, _)| percentage < 105), "{results:?}");
    assert!(results.iter().all(|&(percentage, delay_ms)| percentage < 160 && delay_ms < 150), "{results:?}");
}

#[test]
fn device_does_not_wait_for_a_slow_uploader_that_has_a_short_round_trip() {
    let (_, alone_ms) = reconnect_devices(&[(0, PHONE, PHONE_LINK)]);
    let slow_link = LinkProfile { kbit_s: [200, 100_000], ..HUB_LINK };
    let (_, elapsed_ms) = reconnect_devices(&[(0, HUB, slow_link), (0, PHONE, PHONE_LINK)]);
    assert!(elapsed_ms < alone_ms + 5 * PHONE_LINK.round_trip_ms, "{elapsed_ms} ms against {alone_ms} ms");
}

#[test]
fn paused_device_resumes_when_the_uploader_disconnects() {
    let mut timed = create_outage();
    [HUB, LAPTOP].into_iter().for_each(|index| timed.connect(index, HOUSEHOLD_LINKS[index]));
    timed.run_for(150);
    timed.world.disconnect_silently(HUB);
    assert!(timed.count_unsynced_writes(LAPTOP) > 0);
    timed.run_until(|timed| timed.count_unsynced_writes(LAPTOP) == 0);
}

#[test]
fn five_devices_on_equal_links_upload_their_history_less_than_twice() {
    for link in [LinkProfile { kbit_s: [3_000, 50_000], ..HUB_LINK }, PHONE_LINK] {
        let (alone_bytes, _) = reconnect_devices(&[(0, HUB, link)]);
        let (byte_count, _) = reconnect_devices(&std::array::from_fn::<_, DEVICE_COUNT, _>(|index| (0, index, link)));
        assert!(byte_count < 2 * alone_bytes, "{byte_count} bytes against {alone_bytes}");
    }
}
