//! A backlog above a target's limit of tasks.

use std::collections::BTreeSet;

use super::{backlog::MIN_TASKS_PER_QUEUE, fixture::*, *};

const EFFECT_COUNT: usize = 10;

fn create_household() -> Arc<Household> {
    let household = Household::create();
    (1..EFFECT_COUNT).for_each(|index| household.commit_unpaid_effect(&format!("message-{index}")));
    household
}

#[tokio::test]
async fn effects_without_a_task_are_counted_and_each_is_sent_once() {
    let (receiver, household) = (Receiver::start(&[], None).await, create_household());
    let (outbox, link) = (receiver.build_outbox(), Link::new(&household, None, None));
    outbox.backlog.lock().max_tasks_per_target = 0;
    link.is_paused.store(true, std::sync::atomic::Ordering::Relaxed);
    outbox.dispatch_effects(link.clone(), HOUSEHOLD);
    wait_until(|| outbox.listings.lock().is_empty()).await;
    let waiting_count = outbox.backlog.lock().summarize_waiting_effects().0;
    assert_eq!((outbox.effects.lock().len(), waiting_count), (MIN_TASKS_PER_QUEUE, EFFECT_COUNT - MIN_TASKS_PER_QUEUE));

    link.is_paused.store(false, std::sync::atomic::Ordering::Relaxed);
    wait_until(|| household.submit(Request::GetOutbox) == Response::Outbox(Default::default())).await;
    wait_until(|| outbox.listings.lock().is_empty() && outbox.effects.lock().is_empty()).await;
    assert_eq!(receiver.get_request_count(), EFFECT_COUNT);
    assert_eq!(outbox.backlog.lock().summarize_waiting_effects(), (0, None));
}

#[tokio::test(start_paused = true)]
async fn effects_for_an_unreachable_target_take_turns_and_share_one_backoff() {
    let (receiver, household) = (Receiver::start(&[], None).await, create_household());
    // A socket that is bound and does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let config = WebhookConfig { url: format!("http://{}/", socket.local_addr().unwrap()), ..receiver.config.clone() };
    let outbox = Outbox::new(&[("book".to_owned(), config)].into()).unwrap();
    outbox.backlog.lock().max_tasks_per_target = 0;
    outbox.dispatch_effects(Link::new(&household, None, None), HOUSEHOLD);
    let mut started_ids = BTreeSet::new();
    for _ in 0..600 {
        sleep(Duration::from_secs(1)).await;
        let effects = outbox.effects.lock();
        assert!(effects.len() <= MIN_TASKS_PER_QUEUE);
        started_ids.extend(effects.keys().map(|(_, id)| id.clone()));
    }
    assert_eq!(started_ids.len(), EFFECT_COUNT);
    // One backoff allows about 20 attempts in 10 minutes.
    assert!(outbox.counters.connection_failures.get() <= 25 * MIN_TASKS_PER_QUEUE as u64);
}
