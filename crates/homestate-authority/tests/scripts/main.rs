//! Runs each script in `testdata/` against an authority on an in-memory log, and compares the output with the script's.
//!
//! A script's commands are the variants of [`Command`]. After an intended change, run the test with
//! `UPDATE_GOLDENFILES=1` and review the difference.

mod household;

use std::{error::Error, fs, path::Path};

use goldenscript::{Context, Runner};

use self::household::Household;

#[derive(goldenscript::Command)]
pub enum Command {
    /// Enrolls and connects each device as an owner, or with `member=true` as a member.
    Enroll {
        #[arg(key, optional)]
        member: bool,
        devices: Vec<String>,
    },
    Remove {
        device: String,
    },
    /// Sets the policy, given as JSON.
    SetPolicy {
        json: String,
    },
    /// Sets a weekly budget without escrow.
    SetBudget {
        name: String,
        limit: u64,
    },
    /// Uploads a put, or a delete without `value`. It supersedes the live versions unless it is `concurrent`.
    Write {
        device: String,
        key: String,
        value: Option<String>,
        #[arg(key, optional)]
        concurrent: bool,
    },
    /// Uploads the device's last write again, through `relay`.
    Relay {
        device: String,
        relay: String,
    },
    /// Takes a token for the prefix, which the device's later actions declare.
    Read {
        device: String,
        prefix: String,
    },
    /// Submits an action, given as JSON without its reads.
    Submit {
        device: String,
        json: String,
    },
    /// Prints the status of an action, after applying its expiry.
    Status {
        device: String,
        request_id: String,
    },
    /// Prints the live versions of an item.
    Get {
        key: String,
    },
    /// Prints what a budget has spent.
    GetBudget {
        name: String,
    },
    Connect {
        device: String,
    },
    Disconnect {
        device: String,
    },
    AdvanceTime {
        seconds: i64,
    },
    /// Replaces the authority by that of a new leader. Every device is disconnected.
    ChangeLeader,
    /// Drops the superseded writes from the log.
    Compact,
}

impl Runner for Household {
    type Command = Command;

    fn run(&mut self, command: &Command, _context: &Context) -> Result<String, Box<dyn Error>> {
        match command {
            Command::Enroll { devices, member } => {
                devices.iter().try_for_each(|name| self.enroll_device(name, *member))?
            }
            Command::Remove { device } => self.remove_device(device)?,
            Command::SetPolicy { json } => self.set_policy(serde_json::from_str(json)?)?,
            Command::SetBudget { name, limit } => self.set_budget(name, *limit)?,
            Command::Write { device, key, value, concurrent } => {
                self.upload_write(device, key, value.as_deref(), *concurrent)?
            }
            Command::Relay { device, relay } => self.relay_last_write(device, relay)?,
            Command::Read { device, prefix } => self.read_prefix(device, prefix)?,
            Command::Submit { device, json } => self.submit_action(device, serde_json::from_str(json)?)?,
            Command::Status { device, request_id } => self.request_status(device, request_id)?,
            Command::Get { key } => self.print_item(key)?,
            Command::GetBudget { name } => self.print_budget(name)?,
            Command::Connect { device } => self.connect_device(device)?,
            Command::Disconnect { device } => self.disconnect_device(device),
            Command::AdvanceTime { seconds } => self.advance_time(seconds * 1000)?,
            Command::ChangeLeader => self.change_leader(),
            Command::Compact => self.log.compact()?,
        }
        Ok(std::mem::take(&mut self.output))
    }
}

#[test]
fn scripts_have_their_expected_output() {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scripts/testdata")).unwrap();
    let paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty());
    for path in paths {
        goldenscript::run(&mut Household::create().unwrap(), path).unwrap();
    }
}
