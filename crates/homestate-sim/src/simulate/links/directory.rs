//! The addresses that the cloud publishes, and what answers at each.

use std::collections::BTreeMap;

use homestate_core::wire::AddressList;
use rand::{Rng as _, rngs::SmallRng, seq::SliceRandom};

use crate::simulate::choose;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Working,
    /// It drops every packet.
    Unresponsive,
    Refusing,
}

#[derive(Debug, Default)]
pub struct Directory {
    pub list: AddressList,
    /// Of every address that was ever published.
    behaviors: BTreeMap<String, Behavior>,
}

impl Directory {
    /// Publishes new addresses, of which up to two are unresponsive. The previous ones keep working.
    pub fn publish_addresses(&mut self, now_ms: u64, random: &mut SmallRng) {
        let mut behaviors = vec![Behavior::Working; random.random_range(1..=2)];
        behaviors.extend(vec![Behavior::Unresponsive; random.random_range(0..=2)]);
        behaviors.shuffle(random);
        self.list = AddressList { issued_at_ms: now_ms as i64, addresses: Vec::new() };
        for behavior in behaviors {
            let address = format!("node-{}.test:443", self.behaviors.len());
            self.list.addresses.push(address.clone());
            self.behaviors.insert(address, behavior);
        }
    }

    /// Ends the service at every address that is no longer published.
    pub fn retire_addresses(&mut self, random: &mut SmallRng) {
        for (_, behavior) in self.behaviors.iter_mut().filter(|(address, _)| !self.list.addresses.contains(address)) {
            *behavior = choose(random, &[Behavior::Unresponsive, Behavior::Refusing]);
        }
    }

    pub fn get_behavior(&self, address: &str) -> Behavior {
        self.behaviors[address]
    }

    pub fn count_unresponsive(&self, addresses: &[String]) -> u64 {
        addresses.iter().filter(|address| self.get_behavior(address) == Behavior::Unresponsive).count() as u64
    }
}
