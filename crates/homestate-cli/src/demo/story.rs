//! Gisela's story. Each device step is a real `homestate` command on that device's own store.

use anyhow::{Context, Result, bail, ensure};
use homestate_api::{ActionState, ActionStatus, BudgetStatus, ItemPage, Outcome, Reason};
use homestate_core::{HouseholdId, Role};
use homestate_server::{
    NodeId,
    admin::{AdminClient, CreateHousehold},
    launcher::LocalCluster,
};
use serde_json::{Value, json};

use super::runner::Runner;

const DEVICES: [&str; 3] = ["phone", "laptop", "watch"];
const RULE_KEY: &str = "rule/travel/no-red-eye";
/// The airline: it appends one line per booking that it receives.
const BOOKING_HANDLER: &str = "cat >> bookings.jsonl";
const WATCH_SHARE: u64 = 3_000;
const GROCERY_AMOUNT: u64 = 1_850;

struct Flight {
    number: &'static str,
    departure: &'static str,
    is_red_eye: bool,
    amount: u64,
}

const FLIGHTS: [Flight; 2] = [
    Flight { number: "XY123", departure: "23:50", is_red_eye: true, amount: 31_000 },
    Flight { number: "XY456", departure: "09:15", is_red_eye: false, amount: 42_000 },
];

pub async fn run_story(runner: &Runner, cluster: &mut LocalCluster) -> Result<Value> {
    let admin = cluster.build_admin_client()?;
    let household = set_up_household(runner, &admin).await?;

    runner.print_heading("The laptop is offline");
    plan_trip(runner, "trip-17-a").await?;
    let held = submit_action(runner, "laptop", &["trip-17-a.json", "--offline", "--exec", BOOKING_HANDLER]).await?;
    ensure!(held.state == ActionState::Held, "expected the offline booking to be held");
    runner.apply_command("phone", &["put", RULE_KEY, "No red-eye flights"]).await?;
    runner.apply_command("phone", &["sync"]).await?;
    runner.print_step("phone", &format!("Gisela saves {RULE_KEY} = \"No red-eye flights\"; it reaches the cloud"));

    runner.print_heading("A node fails");
    let leader = find_leader(&admin, cluster, household).await?;
    cluster.kill_node(leader)?;
    runner.print_step("cloud", &format!("node {leader}, the leader of her household, is killed with SIGKILL"));
    pay_from_share(runner).await?;

    runner.print_heading("The laptop reconnects");
    runner.apply_command("laptop", &["sync", "--exec", BOOKING_HANDLER]).await?;
    let refused: ActionStatus = runner.run_command("laptop", &["action", "status", "trip-17-a"]).await?;
    print_status(runner, "laptop", &refused);
    ensure!(
        refused.reason == Some(Reason::StaleRead) && refused.changed_keys == [RULE_KEY],
        "expected a refusal that names {RULE_KEY}"
    );
    let flight = plan_trip(runner, "trip-17-b").await?;
    let booked = submit_action(runner, "laptop", &["trip-17-b.json", "--exec", BOOKING_HANDLER]).await?;
    ensure!(booked.outcome == Some(Outcome::Succeeded), "expected the second plan to be booked");
    runner.print_step("laptop", "submits the same action again, as after a lost reply");
    submit_action(runner, "laptop", &["trip-17-b.json", "--exec", BOOKING_HANDLER]).await?;
    let bookings = read_bookings(runner)?;
    runner.print_step("airline", &format!("has {} booking: {}", bookings.len(), bookings.join(", ")));
    ensure!(bookings == [flight.number] && !flight.is_red_eye, "expected exactly one booking, of a day flight");

    runner.print_heading("Everything returns");
    cluster.start_node(leader)?;
    cluster.wait_until_healthy().await?;
    runner.print_step("cloud", &format!("node {leader} restarts and catches up; the cluster is healthy"));
    runner.apply_command("watch", &["sync"]).await?;
    runner.apply_command("phone", &["sync"]).await?;
    let budget: BudgetStatus = runner.run_command("phone", &["budget", "show", "weekly"]).await?;
    let [spent, escrowed, available] = [budget.spent, budget.escrowed, budget.available].map(format_amount);
    runner.print_step("phone", &format!("weekly budget: {spent} spent, {escrowed} escrowed, {available} available"));
    ensure!(budget.spent == flight.amount + GROCERY_AMOUNT, "expected the flight and the groceries to be charged once");
    Ok(json!({ "refused": refused, "booked": booked, "bookings": bookings, "killed_node": leader, "budget": budget }))
}

async fn set_up_household(runner: &Runner, admin: &AdminClient) -> Result<HouseholdId> {
    runner.print_heading("Gisela's household");
    let household =
        admin.create_household(&CreateHousehold { name: "Gisela".to_owned(), ..Default::default() }).await?;
    for device in DEVICES {
        let invite = admin.create_invite(household, "gisela", Role::Owner).await?;
        let joined: Value = runner.run_command(device, &["join", "--name", device, &invite]).await?;
        runner.print_step(device, &format!("joins as device {}", joined["device"].as_str().unwrap_or_default()));
    }
    let policy = json!({ "kinds": {
        "book_flight": {
            "consistency": "gated", "budget": "weekly", "required_reads": ["rule/travel/"], "grant": "grant/travel"
        },
        "buy_groceries": { "consistency": "escrow", "budget": "weekly", "max_staleness_s": 259_200 },
    }});
    runner.write_json("policy.json", &policy)?;
    for command in [
        "policy set policy.json",
        "budget set weekly --limit 100000 --currency EUR --period week --escrow 5000",
        &format!("budget split weekly watch={WATCH_SHARE}"),
        "put grant/travel allowed",
        "put rule/travel/seat aisle",
    ] {
        runner.apply_command("phone", &command.split(' ').collect::<Vec<_>>()).await?;
        runner.print_step("phone", &format!("homestate {command}"));
    }
    for device in DEVICES {
        runner.apply_command(device, &["sync"]).await?;
    }
    Ok(household)
}

/// Reads the laptop's copy of the rules, selects the cheapest flight that they allow, and writes
/// the action to `<request_id>.json`.
async fn plan_trip(runner: &Runner, request_id: &str) -> Result<&'static Flight> {
    let rules: ItemPage = runner.run_command("laptop", &["list", "rule/travel/"]).await?;
    let keys: Vec<&str> = rules.items.iter().map(|item| item.key.as_str()).collect();
    let allowed = FLIGHTS.iter().filter(|flight| !(flight.is_red_eye && keys.contains(&RULE_KEY)));
    let flight = allowed.min_by_key(|flight| flight.amount).context("the rules allow no flight")?;
    let action = json!({
        "request_id": request_id, "kind": "book_flight", "reads": [rules.token],
        "spend": { "budget": "weekly", "amount": flight.amount },
        "writes": [{ "key": "trip/17", "value": flight.number }], "idempotency_key": "trip-17-outbound",
        "executor": "device", "payload": { "flight": flight.number },
    });
    runner.write_json(&format!("{request_id}.json"), &action)?;
    runner.print_step("laptop", &format!("reads {}", keys.join(", ")));
    let description = if flight.is_red_eye { "the red-eye" } else { "the day flight" };
    let amount = format_amount(flight.amount);
    runner.print_step("laptop", &format!("plans {description} {} at {} for {amount}", flight.number, flight.departure));
    Ok(flight)
}

async fn pay_from_share(runner: &Runner) -> Result<()> {
    let action = json!({
        "request_id": "groceries-1", "kind": "buy_groceries",
        "spend": { "budget": "weekly", "amount": GROCERY_AMOUNT }, "executor": "device",
    });
    runner.write_json("groceries.json", &action)?;
    runner.print_step("watch", &format!("is offline and pays {} for groceries", format_amount(GROCERY_AMOUNT)));
    let paid =
        submit_action(runner, "watch", &["groceries.json", "--offline", "--exec", "cat >> payments.jsonl"]).await?;
    let budget: BudgetStatus = runner.run_command("watch", &["budget", "show", "weekly"]).await?;
    runner.print_step("watch", &format!("has {} of its share left", format_amount(budget.local_share)));
    ensure!(
        paid.outcome == Some(Outcome::Succeeded) && budget.local_share == WATCH_SHARE - GROCERY_AMOUNT,
        "expected the watch to pay from its share"
    );
    Ok(())
}

async fn submit_action(runner: &Runner, device: &str, arguments: &[&str]) -> Result<ActionStatus> {
    let status = runner.run_command(device, &[&["action", "submit"], arguments].concat()).await?;
    print_status(runner, device, &status);
    Ok(status)
}

fn print_status(runner: &Runner, device: &str, status: &ActionStatus) {
    let parts = [
        status.reason.map(|reason| reason.to_string()),
        status.outcome.map(|outcome| format!("effect {outcome}")),
        (!status.changed_keys.is_empty()).then(|| format!("changed: {}", status.changed_keys.join(", "))),
    ];
    let (state, details) = (status.state.to_string().to_uppercase(), Vec::from_iter(parts.into_iter().flatten()));
    runner.print_step(device, &format!("{} is {state} ({})", status.request_id, details.join("; ")));
}

async fn find_leader(admin: &AdminClient, cluster: &LocalCluster, household: HouseholdId) -> Result<NodeId> {
    for node in cluster.get_directory().get_nodes() {
        let replicas = admin.get_node_status(node.id).await?.replicas;
        if let Some(leader) =
            replicas.iter().find(|replica| replica.shard == household.shard).and_then(|replica| replica.leader)
        {
            return Ok(leader);
        }
    }
    bail!("shard {} has no leader", household.shard)
}

fn read_bookings(runner: &Runner) -> Result<Vec<String>> {
    let parse_flight = |line| {
        let action: Value = serde_json::from_str(line)?;
        Ok(action["payload"]["flight"].as_str().context("a booking has no flight")?.to_owned())
    };
    std::fs::read_to_string(runner.directory.join("bookings.jsonl"))?.lines().map(parse_flight).collect()
}

fn format_amount(minor_units: u64) -> String {
    format!("{}.{:02} EUR", minor_units / 100, minor_units % 100)
}
