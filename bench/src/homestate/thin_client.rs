//! A gate client that speaks the sync protocol without a store, so that a few cores can saturate the servers.
//!
//! It sends the requests of a device and receives the same log, which it discards. It is for profiles and scaling
//! tests. The published comparison uses real devices.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use homestate::Device;
use homestate::action::Action;
use homestate_core::contract::{self, Attempt, GateReply, Submission};
use homestate_core::request::{Request, Response};
use homestate_core::token::{Read, ReadSet};
use homestate_core::view::ItemView;
use homestate_core::wire::{Hello, Message};
use homestate_core::{Knowledge, limits::MAX_MESSAGE_BYTES, restore};
use homestate_net::{Connector, Credentials, Framed, Protocol, TlsStream, connect_tcp};
use tokio::net::TcpStream;

use crate::gate;

pub type Connection = Framed<TlsStream<TcpStream>>;

pub struct ThinClient {
    connection: Connection,
    knowledge: Knowledge,
    reads: Vec<Read>,
    template: Submission,
    /// Stands for a device's own work between two actions.
    delay: Duration,
    pub commit_count: u64,
}

impl ThinClient {
    /// Connects with the credentials of `device`, which has synchronized. Each action is a copy of `action`.
    pub async fn connect(device: &Device, keys: &[String], action: &Action, delay: Duration) -> Result<Self> {
        let (enrollment, hello, template) = device.read(|transaction| {
            let hello = Hello {
                knowledge: transaction.get_knowledge()?,
                restore_id: restore::get_restore_id(transaction)?,
                ..Hello::default()
            };
            let template = action.prepare(transaction, device.get_device_id())?;
            Ok((transaction.read_document::<(Credentials, Vec<String>)>("enrollment")?, hello, template))
        })?;
        let (credentials, addresses) = enrollment.context("the store has no enrollment")?;
        let reads = keys.iter().map(|key| Ok(device.get(key)?.token.read)).collect::<Result<_>>()?;
        let connection = open_session(&credentials, &addresses[0], &hello).await?;
        Ok(Self { connection, knowledge: hello.knowledge, reads, template, delay, commit_count: 0 })
    }
}

/// Connects to the household's leader, to which the node at `address` refers, and waits until it has confirmed `hello`.
pub async fn open_session(credentials: &Credentials, address: &str, hello: &Hello) -> Result<Connection> {
    let (connector, mut address) = (Connector::for_node(credentials, Protocol::Sync)?, address.to_owned());
    loop {
        let stream = connector.connect(connect_tcp(&address).await?).await?.stream;
        let mut connection = Framed::new(stream, MAX_MESSAGE_BYTES);
        connection.queue(&Message::Hello(hello.clone()))?;
        connection.send(&Message::BacklogEnd).await?;
        match wait_for_confirmation(&mut connection).await? {
            Some(leader_address) => address = leader_address,
            None => return Ok(connection),
        }
    }
}

/// Returns the leader's address if the node is not the leader.
async fn wait_for_confirmation(connection: &mut Connection) -> Result<Option<String>> {
    loop {
        match connection.receive().await? {
            Message::LeaderHint { address } => return Ok(Some(address)),
            Message::BacklogConfirmed { .. } => return Ok(None),
            message @ (Message::Close(_) | Message::Restart) => bail!("the session ended with {message:?}"),
            _ => {}
        }
    }
}

impl gate::Client for ThinClient {
    async fn commit_action(&mut self, key_indexes: &[usize]) -> Result<()> {
        if !self.delay.is_zero() {
            tokio::time::sleep(self.delay).await;
        }
        let reads = key_indexes.iter().map(|&index| self.reads[index].clone()).collect();
        let submission = Submission {
            request_id: self.commit_count.to_string(),
            reads: ReadSet { groups: vec![(self.knowledge.clone(), reads)] },
            cursor: self.knowledge.cursor,
            ..self.template.clone()
        };
        let request = Request::Contract(contract::Request::Submit {
            submission: Box::new(submission),
            followers: Vec::new(),
            attempt: Attempt::default(),
        });
        self.connection.send(&Message::Request { id: self.commit_count, request }).await?;
        let result = loop {
            match self.connection.receive().await? {
                Message::Log(chunk) => self.knowledge.cursor = chunk.through,
                Message::Response { result, .. } => break result?,
                message @ (Message::Close(_) | Message::Restart) => bail!("the session ended with {message:?}"),
                _ => {}
            }
        };
        let is_committed = matches!(&result, Response::Contract(contract::Response::Gate {
            reply: GateReply::Decided { record, .. }, ..
        }) if record.get_commit().is_some());
        ensure!(is_committed, "an action with current reads was answered with {result:?}");
        self.commit_count += 1;
        Ok(())
    }
}
