//! The outbox's metrics.

use homestate_core::contract::Outcome;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::ConstGauge},
    registry::Registry,
};

use super::Outbox;

type Labels = [(&'static str, String); 1];

pub(super) struct Counters {
    outcomes: Family<Labels, Counter>,
    pub requests: Counter,
    pub connection_failures: Counter,
}

impl Counters {
    pub fn new() -> Self {
        let counters =
            Self { outcomes: Family::default(), requests: Counter::default(), connection_failures: Counter::default() };
        // A series that starts at 0 lets an alert see its first increase.
        for outcome in [Outcome::Succeeded, Outcome::Failed, Outcome::NotRun, Outcome::Unknown] {
            counters.add_outcomes(outcome, 0);
        }
        counters
    }

    pub fn add_outcomes(&self, outcome: Outcome, count: u64) {
        self.outcomes.get_or_create(&[("outcome", outcome.to_string())]).inc_by(count);
    }
}

impl Outbox {
    /// Adds the current values to the `registry` of one scrape.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let now_ms = jiff::Timestamp::now().as_millisecond();
        let (waiting_count, oldest_waiting_ms) = self.backlog.lock().summarize_waiting_effects();
        let (backlog, oldest_ms) = {
            let effects = self.effects.lock();
            (
                effects.len() + waiting_count,
                effects.values().filter_map(|task| task.committed_at_ms).chain(oldest_waiting_ms).min(),
            )
        };
        let closed_count = self.targets.values().filter(|target| target.is_suspended()).count();
        let gauges = [
            ("outbox_backlog", "Effects that this node has yet to deliver", backlog as i64),
            (
                "outbox_oldest_age_seconds",
                "Since the commit of the oldest of them",
                oldest_ms.map_or(0, |ms| (now_ms - ms).max(0) / 1000),
            ),
            ("outbox_suspended_targets", "Targets that answered 410 or asked for a delay", closed_count as i64),
        ];
        gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value)));
        let Counters { outcomes, requests, connection_failures } = &self.counters;
        registry.register("outbox_outcomes", "Effects that this node ended, by outcome", outcomes.clone());
        registry.register("outbox_requests", "Webhook requests, retries included", requests.clone());
        registry.register("outbox_connection_failures", "Attempts that reached no target", connection_failures.clone());
    }
}
