//! Takes a device's dials through its link, and emulates the workload's load balancer.
//!
//! The names here are never resolved: each stands for a random server, or for silence.

use std::{io, sync::Arc};

use futures::future::BoxFuture;
use homestate::{BoxedStream, Dialer};
use homestate_server::config::NODE_PLACEHOLDER;
use rand::seq::SliceRandom;

use super::{Link, ServerPath};
use crate::fleet::{household::Context, workload::LoadBalancer};

pub const INITIAL_HOST: &str = "initial.balancer.test";
/// What a server that starts in the measured phase publishes instead, if the load balancer moves.
pub const MOVED_HOST: &str = "moved.balancer.test";
const UNRESPONSIVE_HOST: &str = "unresponsive.balancer.test";

impl LoadBalancer {
    pub fn list_public_addresses(&self) -> Vec<String> {
        let unresponsive = (1..=self.unresponsive_address_count).map(|port| format!("{UNRESPONSIVE_HOST}:{port}"));
        let template = self.routes_by_name.then(|| format!("{NODE_PLACEHOLDER}.{INITIAL_HOST}:443"));
        unresponsive.chain([format!("{INITIAL_HOST}:443")]).chain(template).collect()
    }
}

pub struct LinkDialer {
    pub link: Arc<Link>,
    pub context: Arc<Context>,
}

impl LinkDialer {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let Some(balancer) = &self.context.workload.load_balancer else {
            return self.connect_any(&[address.to_owned()]).await;
        };
        let time_s = self.context.timeline.get().map(|timeline| timeline.convert_instant(std::time::Instant::now()));
        let has_moved = balancer.moved_at_s.is_some_and(|moved_at_s| time_s >= Some(moved_at_s));
        let host = homestate_net::parse_host(address)?;
        let node = host.split_once('.').and_then(|(label, rest)| Some((label.parse::<u64>().ok()?, rest)));
        match node.map_or(host, |(_, rest)| rest) {
            INITIAL_HOST if !has_moved => {}
            MOVED_HOST => {}
            // The servers' own addresses are silent too.
            _ => return std::future::pending().await,
        }
        let mut servers = self.context.server_addresses.clone();
        servers.shuffle(&mut self.link.channel.lock().rng);
        if let Some(index) = node.and_then(|(node, _)| self.context.node_ids.iter().position(|id| *id == node)) {
            servers = vec![self.context.server_addresses[index].clone()];
        }
        self.connect_any(&servers).await
    }

    async fn connect_any(&self, addresses: &[String]) -> io::Result<BoxedStream> {
        let find_path = |address: &str| ServerPath::for_address(&self.context, address);
        Ok(Box::new(self.link.connect(addresses, find_path).await?))
    }
}

impl Dialer for LinkDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        Box::pin(self.connect(address))
    }
}
