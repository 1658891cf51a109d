//! The cloud node and the operator's commands, on clusters of real processes.

mod admin;
mod backup;
mod connections;
mod corruption;
mod devices;
mod disk_errors;
mod effects;
mod escrow;
mod fixture;
mod full_disk;
mod isolation;
mod limits;
mod liveness_cost;
mod measurements;
mod operations;
mod placement;
mod procedures;
mod rate_limits;
mod rebuild;
mod revocation;
mod service_reads;
mod sessions;
mod slow_links;
mod uploads;
