//! The sans-I/O node under a seeded network, clocks and disks. All times are simulated.

mod added_shards;
mod automatic_repair;
mod balance;
mod clock;
mod congestion;
mod damage;
mod elasticity;
mod empty_voters;
mod failover;
mod moves;
mod network_health;
mod outages;
mod placement;
mod randomized;
mod recovery;
mod recreation;
mod region_loss;
mod regions;
mod returning_nodes;
mod rollbacks;
mod scale;
mod slow_faults;
mod stale_maps;
mod surplus;
mod two_voters;
mod witnesses;
