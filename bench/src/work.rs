//! The work of storm-capacity.toml for the peers, drawn with the fleet runner's own generators.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use homestate_sim::fleet::random::{Rng, derive_rng, draw_arrivals, draw_uniform, draw_zipf_rank};
use homestate_sim::fleet::values::{ValueGenerator, format_key};
use homestate_sim::fleet::workload::Workload;
use rand::Rng as _;

/// Unique within a household. A preloaded item's version is its key index.
pub type VersionId = i64;

pub struct Put {
    pub key_index: u32,
    pub value: Bytes,
    pub version: VersionId,
    pub replaces: Option<VersionId>,
}

/// The keys that an action declares, with the versions that it read.
pub type DeclaredReads = Vec<(u32, VersionId)>;

/// What one device did while it was offline.
pub struct Backlog {
    pub reconnect_s: f64,
    pub puts: Vec<Put>,
    pub actions: Vec<DeclaredReads>,
}

pub struct Work {
    pub workload: Workload,
    pub household_count: usize,
    pub item_count: usize,
    pub values: ValueGenerator,
}

impl Work {
    pub fn load(path: &Path, scale: f64) -> Result<Self> {
        let mut workload = Workload::load(path)?;
        workload.scale_households(scale);
        let ([class], [_], [cohort], [offline]) =
            (&workload.item_classes[..], &workload.action_classes[..], &workload.cohorts[..], &workload.offline[..])
        else {
            bail!("{}: expected exactly one item class, action class, cohort and offline group", path.display());
        };
        // The peers skip the history before the outage, and start with the items that it would have inserted.
        let history_days = (workload.run.history_days - offline.offline_days[1]).max(0.0);
        let inserted_count = history_days * cohort.history_writes_per_day * class.insert_share;
        let item_count = cohort.item_counts.values().sum::<usize>() + inserted_count as usize;
        ensure!(
            class.delete_share == 0.0
                && offline.household_share == 1.0
                && offline.reconnect_window_s.len() == 2
                && item_count > 0,
            "{}: expected preloaded items, no deletes, and a reconnect window for every household",
            path.display()
        );
        Ok(Self {
            household_count: cohort.household_count,
            item_count,
            values: ValueGenerator::calibrate(class),
            workload,
        })
    }

    pub fn format_key(&self, key_index: u32) -> String {
        format_key(&self.workload.item_classes[0].name, key_index)
    }

    pub fn generate_preload(&self, household: usize, item_count: usize) -> Vec<Put> {
        let rng = &mut derive_rng(self.workload.seed, "preload", household as u64);
        let create_put = |key_index: u32| Put {
            key_index,
            value: self.values.generate_value(rng),
            version: key_index.into(),
            replaces: None,
        };
        (0..item_count as u32).map(create_put).collect()
    }

    /// Draws distinct ranks in `0..live_count` for one action's reads.
    pub fn draw_read_ranks(&self, rng: &mut Rng, live_count: usize) -> Vec<usize> {
        let read_count = self.workload.action_classes[0].read_count.draw(rng).min(live_count);
        let mut ranks = Vec::with_capacity(read_count);
        while ranks.len() < read_count {
            let rank = draw_zipf_rank(rng, live_count, self.workload.item_classes[0].key_zipf_exponent);
            if !ranks.contains(&rank) {
                ranks.push(rank);
            }
        }
        ranks
    }

    /// Returns each device's backlog, in the order of reconnection.
    pub fn generate_backlogs(&self, household: usize) -> Vec<Backlog> {
        let (class, cohort, offline) =
            (&self.workload.item_classes[0], &self.workload.cohorts[0], &self.workload.offline[0]);
        let rng = &mut derive_rng(self.workload.seed, "backlog", household as u64);
        let device_count: usize = cohort.devices.values().sum();
        let household_s = draw_uniform(rng, [offline.reconnect_window_s[0], offline.reconnect_window_s[1]]);
        let mut next_key_index = self.item_count as u32;
        let mut backlogs = Vec::new();
        for device in 1..=device_count as i64 {
            let days = [0.0, draw_uniform(rng, offline.offline_days)];
            let write_days = draw_arrivals(rng, cohort.history_writes_per_day / device_count as f64, days);
            let action_days = draw_arrivals(rng, cohort.history_actions_per_day / device_count as f64, days);
            let mut steps: Vec<_> = write_days
                .into_iter()
                .map(|day| (day, true))
                .chain(action_days.into_iter().map(|day| (day, false)))
                .collect();
            steps.sort_by(|left, right| left.0.total_cmp(&right.0));

            let reconnect_s = household_s + draw_uniform(rng, [0.0, offline.household_spread_s.unwrap_or(0.0)]);
            let mut backlog = Backlog { reconnect_s, puts: Vec::new(), actions: Vec::new() };
            // The device's items in popularity order.
            let mut live: DeclaredReads =
                (0..self.item_count as u32).map(|key_index| (key_index, key_index.into())).collect();
            for (_, is_write) in steps {
                if !is_write {
                    backlog
                        .actions
                        .push(self.draw_read_ranks(rng, live.len()).into_iter().map(|rank| live[rank]).collect());
                    continue;
                }
                let version = device << 32 | backlog.puts.len() as i64;
                let (key_index, replaces) = if rng.random_bool(class.insert_share) {
                    live.push((next_key_index, version));
                    next_key_index += 1;
                    (next_key_index - 1, None)
                } else {
                    let rank = draw_zipf_rank(rng, live.len(), class.key_zipf_exponent);
                    (live[rank].0, Some(std::mem::replace(&mut live[rank].1, version)))
                };
                backlog.puts.push(Put { key_index, value: self.values.generate_value(rng), version, replaces });
            }
            backlogs.push(backlog);
        }
        backlogs.sort_by(|left, right| left.reconnect_s.total_cmp(&right.reconnect_s));
        backlogs
    }
}

/// The expected live versions of the keys that were written after the preload.
#[derive(Default)]
pub struct Model(pub HashMap<u32, Vec<VersionId>>);

impl Model {
    pub fn apply_puts(&mut self, puts: &[Put], preload_count: usize) {
        for put in puts {
            let preloaded = ((put.key_index as usize) < preload_count).then_some(put.key_index.into());
            let live = self.0.entry(put.key_index).or_insert_with(|| preloaded.into_iter().collect());
            live.retain(|&version| Some(version) != put.replaces);
            live.push(put.version);
        }
    }

    pub fn is_current(&self, reads: &DeclaredReads) -> bool {
        reads.iter().all(|(key_index, version)| self.0.get(key_index).is_none_or(|live| live[..] == [*version]))
    }
}
