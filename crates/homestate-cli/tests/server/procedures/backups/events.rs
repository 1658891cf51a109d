//! The event feed, through leader changes, replica moves, added shards, outages of the archive and restores.

use homestate_api::{EventPage, FeedEvent};
use homestate_core::events::EventType::{self, *};

use super::*;

/// One consumer of the feed.
struct Consumer {
    cursor: String,
    events: Vec<FeedEvent>,
    reset_count: usize,
}

async fn request_page(cluster: &Cluster, node: NodeId, body: Value) -> Result<EventPage, AdminError> {
    build_service_client(cluster, node).call(Method::POST, "/v1/events", &body).await
}

impl Consumer {
    async fn start(cluster: &Cluster, body: Value) -> Self {
        let client = build_service_client(cluster, 1).with_retry_timeout(load::TIME_LIMIT);
        let page: EventPage = client.call(Method::POST, "/v1/events", &body).await.unwrap();
        assert!(page.events.is_empty() && !page.reset, "{page:?}");
        Self { cursor: page.cursor, events: Vec::new(), reset_count: 0 }
    }

    /// Returns whether the request succeeded and no more events are ready.
    async fn poll(&mut self, cluster: &Cluster, node: NodeId, wait_s: f64) -> bool {
        match request_page(cluster, node, json!({"after": self.cursor, "limit": 3, "wait_s": wait_s})).await {
            Ok(page) => {
                assert!(page.events.len() <= 3, "{page:?}");
                (self.cursor, self.reset_count) = (page.cursor, self.reset_count + usize::from(page.reset));
                self.events.extend(page.events);
                !page.has_more
            }
            Err(error) if error.is_transient() => false,
            Err(error) => panic!("{error}"),
        }
    }

    async fn read_until(&mut self, cluster: &Cluster, node: NodeId, is_done: impl Fn(&Self) -> bool) {
        wait_until("the events arrive", async || self.poll(cluster, node, 0.2).await && is_done(self)).await;
    }

    fn list_request_ids(&self, household: HouseholdId) -> Vec<&str> {
        let events = self.events.iter().filter(|event| event.household == household);
        events.filter_map(|event| Some(event.action.as_ref()?.request_id.as_str())).collect()
    }

    fn count_changes(&self, household: HouseholdId) -> usize {
        self.events.iter().filter(|event| (event.household, event.event_type) == (household, HouseholdChanged)).count()
    }
}

async fn submit_action(cluster: &Cluster, household: HouseholdId, request_id: &str) {
    let body = json!({"action": {"request_id": request_id, "kind": "remind"}});
    assert_eq!(call_service(cluster, household, "action/submit", &body).await["state"], "committed");
}

async fn create_households(cluster: &Cluster, count: usize) -> Vec<HouseholdId> {
    futures::future::join_all((0..count).map(|_| cluster.create_household())).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn feed_shows_each_step_of_an_action_and_refuses_bad_requests() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    put_rule(&cluster, 1, household, "before the cursor").await;
    let mut consumer = Consumer::start(&cluster, json!({})).await;
    let directory = TempDir::new().unwrap();
    let phone = join_device(&cluster.admin, household, directory.path()).await;
    let token = call_service(&cluster, household, "get", &json!({"key": "seat"})).await["token"].clone();
    let action = json!({"request_id": "trip", "kind": "book", "reads": [token], "fresh_from": [phone.get_device_id()]});
    let held = call_service(&cluster, household, "action/submit", &json!({"action": action, "timeout_s": 0})).await;
    assert_eq!(held["state"], "held", "{held}");
    wait_until("the action commits", async || {
        phone.sync().await.unwrap();
        call_service(&cluster, household, "action/status", &json!({"request_id": "trip"})).await["state"] == "committed"
    })
    .await;
    let report = json!({"request_id": "trip", "report": {"outcome": "succeeded"}});
    call_service(&cluster, household, "action/report", &report).await;
    put_rule(&cluster, 2, household, "after the action").await;
    consumer.read_until(&cluster, 3, |consumer| consumer.count_changes(household) > 0).await;

    let types: Vec<EventType> = consumer.events.iter().map(|event| event.event_type).collect();
    assert_eq!(types, [ActionHeld, ActionDecided, ActionFinished, HouseholdChanged]);
    let expected = json!({"type": "action.held", "household": household, "request_id": "trip", "device": held["device"],
        "state": "held", "reason": "fresh_from", "outcome": null, "contested": false});
    assert_eq!(json!(consumer.events[0]), expected);
    assert_eq!(json!(consumer.events[2])["outcome"], "succeeded");
    assert_eq!(json!(consumer.events[3]), json!({"type": "household.changed", "household": household}));

    for body in [
        json!({"after": "AAAA"}),
        json!({"after": consumer.cursor, "partition": 1, "partition_count": 2}),
        json!({"partition": 2, "partition_count": 2}),
        json!({"partition_count": 2}),
        json!({"limit": 0}),
        json!({"wait_s": -1}),
        json!({"cursor": consumer.cursor}),
    ] {
        let result = request_page(&cluster, 1, body.clone()).await;
        assert!(matches!(result, Err(AdminError::Refused { status: 400, .. })), "{body}: {result:?}");
    }
    let with_admin_token = cluster.admin.call::<Value>(Method::POST, "/v1/events", &json!({})).await;
    assert!(matches!(with_admin_token, Err(AdminError::Refused { status: 401, .. })), "{with_admin_token:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partitions_get_each_event_once_and_in_order_through_failovers_rebuilds_and_added_shards() {
    let mut cluster = Cluster::start().await;
    let mut consumers = Vec::new();
    for partition in 0..4 {
        consumers.push(Consumer::start(&cluster, json!({"partition": partition, "partition_count": 4})).await);
    }
    let (mut households, request_ids) = (create_households(&cluster, 8).await, ["1", "2", "3"]);
    expect_success("cluster add-shards --total 12", cluster.get_path()).await;
    while households.iter().all(|household| household.shard < 6) {
        households.extend(create_households(&cluster, 4).await);
    }
    for (node, request_id) in (1..).zip(request_ids) {
        cluster.processes.wait_until_healthy().await.unwrap();
        // Afterwards each replica of the first events has come from a snapshot.
        erase_disks(&mut cluster, &[node]);
        futures::future::join_all(households.iter().map(|id| submit_action(&cluster, *id, request_id))).await;
        consumers[0].poll(&cluster, node % 3 + 1, 0.0).await;
    }
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.processes.kill_node(1).unwrap();
    for (consumer, node) in consumers.iter_mut().zip([2, 3, 2, 3]) {
        consumer.read_until(&cluster, node, |_| true).await;
        assert_eq!(consumer.reset_count, 0);
    }
    for household in households {
        let mut lists = Vec::from_iter(consumers.iter().map(|consumer| consumer.list_request_ids(household)));
        lists.retain(|ids| !ids.is_empty());
        assert_eq!(lists, [request_ids], "{household}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn event_waits_for_the_archive_and_each_kind_of_restore_resets_the_feed() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let (household, deleted) = (cluster.create_household().await, cluster.create_household().await);
    let directory = TempDir::new().unwrap();
    let phone = join_device(&cluster.admin, household, directory.path()).await;
    location.back_up(&cluster).await;
    phone.sync().await.unwrap();
    let mut consumer = Consumer::start(&cluster, json!({})).await;

    location.unmount();
    phone.put("seat", "aisle").unwrap();
    phone.sync().await.unwrap();
    wait_until("the feed answers", async || consumer.poll(&cluster, 2, 2.0).await).await;
    assert_eq!(consumer.events, []);
    location.mount();
    consumer.read_until(&cluster, 2, |consumer| consumer.count_changes(household) == 1).await;

    submit_action(&cluster, deleted, "of a deleted household").await;
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    consumer.read_until(&cluster, 1, |_| true).await;
    assert_eq!((consumer.events.len(), consumer.reset_count), (1, 0));
    expect_success(&format!("cluster restore --household {deleted}"), cluster.get_path()).await;
    consumer.read_until(&cluster, 1, |consumer| consumer.count_changes(deleted) == 1).await;
    assert_eq!((consumer.events.len(), consumer.reset_count), (2, 1));

    erase_disks(&mut cluster, &[1, 2]);
    wait_for_success(&cluster, "cluster restore --stalled-shards").await;
    consumer.read_until(&cluster, 3, |consumer| consumer.reset_count > 1).await;
    cluster.processes.wait_until_healthy().await.unwrap();

    let reset_count = consumer.reset_count;
    erase_cluster(&mut cluster).await;
    run_at(&cluster, "restore", &location).await;
    consumer.events.clear();
    put_rule(&cluster, 1, deleted, "after the restore").await;
    consumer.read_until(&cluster, 3, |consumer| consumer.count_changes(deleted) > 0).await;
    assert_eq!(consumer.reset_count, reset_count + 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_list_pages_through_every_shard_and_policy_is_shown_and_set() {
    let cluster = Cluster::start().await;
    let (customer, mut expected) = (create_customer(&cluster, "customer").await, create_households(&cluster, 12).await);
    put_rule(&cluster, 1, customer, "an event, whose segment is no household").await;
    let deleted = expected.pop().unwrap();
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    expected.push(customer);
    expected.sort_unstable();
    let (mut listed, mut option) = (Vec::new(), Some(String::new()));
    while let Some(page_option) = option {
        let page = expect_success(&format!("household list --limit 4{page_option}"), cluster.get_path()).await;
        assert_eq!(page["households"].as_array().unwrap().len(), 4, "{page}");
        listed.extend(page["households"].as_array().unwrap().clone());
        option = page["next_page"].as_str().map(|page| format!(" --page {page}"));
    }
    assert_eq!(Value::from_iter(listed.iter().map(|entry| entry["household"].clone())), json!(expected));
    assert!(listed.contains(&json!({"household": customer, "name": "home", "external_id": "customer"})));
    expect_refusal("household list --page first", cluster.get_path(), "next_page").await;

    let (command, file) = (format!("household policy --household {customer}"), cluster.get_path().join("policy.json"));
    fs::write(&file, r#"{"kinds": {"set_timer": {"consistency": "local"}}}"#).unwrap();
    let stored = expect_success(&format!("{command} {}", file.display()), cluster.get_path()).await;
    fs::write(&file, r#"{"kinds": {"set_timer": {"consistency": "sometimes"}}}"#).unwrap();
    expect_refusal(&format!("{command} {}", file.display()), cluster.get_path(), "sometimes").await;
    assert_eq!(expect_success(&command, cluster.get_path()).await, stored);
    assert_eq!(stored["kinds"]["set_timer"]["consistency"], "local");
}
