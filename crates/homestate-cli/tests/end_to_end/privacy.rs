//! Searches stores and traffic for a private scope's plaintext and key, on a real cluster.
//!
//! The test drives each device's sessions itself, so it sees every message inside the TLS connection.

use std::sync::Arc;

use homestate::{
    Device, Exchange, Options, Store,
    action::{Action, ActionState, ActionWrite, MemoryGuard, Outcome, Report},
    exchange::Event,
};
use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    request::Request,
    scope::{self, ScopeId},
    view::ItemView,
    wire::{CatchUpEnd, Message, Writes},
};
use homestate_net::{Connector, Credentials, Framed, Protocol, connect_tcp};

use crate::{
    restore::{erase_disks_and_restore, run_backup_command, save_archive_for_rollback},
    support::{Fixture, wait_until},
};

const SECRET: &str = "secret-marker";
/// In a scope that is not private. Only decompression shows a whole value.
const CONTROL: &str = "control-marker";

struct Member {
    device: Device,
    /// Each message that it has sent or received, and the decompressed values of that.
    traffic: Vec<u8>,
}

fn contains(bytes: &[u8], pattern: impl AsRef<[u8]>) -> bool {
    bytes.windows(pattern.as_ref().len()).any(|window| window == pattern.as_ref())
}

fn record_messages(traffic: &mut Vec<u8>, messages: &[Message]) {
    for message in messages {
        traffic.extend(postcard::to_stdvec(message).unwrap());
        let batches = match message {
            Message::Log(chunk) => chunk.records.iter().map(|record| &record.batch).collect(),
            Message::Writes(Writes { batch, .. }) | Message::CatchUpEnd(CatchUpEnd { writes: Some(batch), .. }) => {
                vec![batch]
            }
            Message::Packed(_) | Message::Fragment(_) => {
                panic!("only a slow link has these, which the search cannot expand")
            }
            _ => Vec::new(),
        };
        for batch in batches {
            batch
                .visit_writes(|_, value| std::io::Write::write_all(traffic, value).map_err(anyhow::Error::from))
                .unwrap();
        }
    }
}

impl Member {
    fn join(fixture: &Fixture, name: &str, role: &str) -> Self {
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let invite = fixture.create_invite(&fixture.household, role);
        let device = fixture.runtime.block_on(Device::join(fixture.get_path(name), name, &invite, options)).unwrap();
        let mut member = Self { device, traffic: Vec::new() };
        member.sync(fixture);
        member
    }

    fn sync(&mut self, fixture: &Fixture) {
        wait_until("a sync is complete", || fixture.runtime.block_on(self.run_session(None)).is_some());
    }

    /// Returns `None` if the session ends early.
    async fn run_session(&mut self, request: Option<Request>) -> Option<()> {
        let enrollment = self.device.read(|transaction| transaction.read_document("enrollment")).unwrap();
        let (credentials, addresses): (Credentials, Vec<String>) = enrollment.unwrap();
        let connector = Connector::for_node(&credentials, Protocol::Sync).unwrap();
        let stream = connector.connect(connect_tcp(&addresses[0]).await.ok()?).await.ok()?.stream;
        let (mut framed, mut exchange, mut incoming) =
            (Framed::new(stream, MAX_MESSAGE_BYTES), Exchange::for_cloud(), Vec::new());
        request.into_iter().for_each(|request| _ = exchange.send_request(request));
        exchange.request_sync();
        loop {
            record_messages(&mut self.traffic, &incoming);
            let step = exchange.run_step(&self.device, incoming, usize::MAX);
            record_messages(&mut self.traffic, &step.messages);
            if step.error.is_some() || step.events.contains(&Event::SyncCompleted) {
                return step.error.is_none().then_some(());
            }
            step.messages.iter().for_each(|message| framed.queue(message).unwrap());
            framed.flush().await.ok()?;
            incoming = vec![framed.receive().await.ok().filter(|message| *message != Message::Restart)?];
        }
    }

    fn sync_peer(&mut self, peer: &mut Self) {
        let mut exchanges = [peer.device.get_device_id(), self.device.get_device_id()].map(Exchange::for_peer);
        let (mut members, mut messages, mut idle_count) = ([self, peer], Vec::new(), 0);
        while idle_count < 2 {
            record_messages(&mut members[0].traffic, &messages);
            let step = exchanges[0].run_step(&members[0].device, messages, usize::MAX);
            assert!(step.error.is_none(), "{:?}", step.error);
            record_messages(&mut members[0].traffic, &step.messages);
            (idle_count, messages) = (if step.messages.is_empty() { idle_count + 1 } else { 0 }, step.messages);
            members.swap(0, 1);
            exchanges.swap(0, 1);
        }
    }

    /// Returns the bytes of the store's files, and its decompressed items.
    fn dump_store(&self) -> Vec<u8> {
        let files = std::fs::read_dir(self.device.get_directory().unwrap()).unwrap();
        let mut bytes = Vec::from_iter(files.flat_map(|file| std::fs::read(file.unwrap().path()).unwrap_or_default()));
        for prefix in ["\0", "\u{1}", ""] {
            for item in self.device.read(|view| Ok(view.list_items(prefix, None, usize::MAX)?)).unwrap() {
                bytes.extend(item.key.as_bytes());
                item.iter_values().for_each(|value| bytes.extend(value));
            }
        }
        bytes
    }
}

/// Puts the secret into every part of an item and of an action that a private scope encrypts.
fn write_secrets(store: &Store, label: &str) {
    let (gifts, name) = (store.open_scope("gifts").unwrap(), format!("{SECRET}-{label}"));
    let stale_token = gifts.list(&format!("{SECRET}/")).unwrap().token;
    gifts.put(&format!("{SECRET}/{label}"), name.repeat(200)).unwrap();
    store.open_scope("shared").unwrap().put(label, CONTROL.repeat(200)).unwrap();
    let document = Some(serde_json::json!({ SECRET: SECRET }).into());
    let writes = vec![ActionWrite { key: name.clone(), value: Some(SECRET.into()) }];
    let build_action = |suffix: &str, kind| Action {
        scope: Some("gifts".to_owned()),
        payload: document.clone(),
        writes: writes.clone(),
        ..Action::new(format!("{name}-{suffix}"), kind)
    };
    assert_eq!(store.submit_action(build_action("local", "timer")).unwrap().state, ActionState::Committed);
    let report = Report { result: document.clone(), writes: writes.clone(), ..Outcome::Succeeded.into() };
    store.report_outcome(&format!("{name}-local"), report).unwrap();
    store.submit_action(Action { reads: vec![stale_token], ..build_action("stale", "order") }).unwrap();
    store.submit_action(Action { idempotency_key: Some(name.clone()), ..build_action("gated", "order") }).unwrap();
    // The gate holds it, with its content, for an approval.
    store.submit_action(build_action("held", "expensive")).unwrap();
}

#[test]
fn neither_plaintext_nor_key_reaches_an_outsider_across_joins_removals_peers_and_restores() {
    let mut fixture = Fixture::start();
    let [operator] = fixture.join_owners(["operator-device"]);
    let policy = r#"{"kinds": {"*": {}, "timer": {"consistency": "local"}, "expensive": {"approval": {}}}}"#;
    operator.run_with_input(&["policy", "set", "-"], policy).expect_json(0);
    run_backup_command(&fixture, "backup");
    let mut outsider = Member::join(&fixture, "outsider", "member");
    // The creator is outside the audience.
    for (name, members) in [("gifts", &["gisela".to_owned()][..]), ("shared", &[])] {
        let request = Request::Scope(scope::Request::Create(scope::ScopeRecord::new(8, name, members).unwrap()));
        wait_until("the scope exists", || {
            fixture.runtime.block_on(outsider.run_session(Some(request.clone())));
            outsider.device.list_scopes().unwrap().iter().any(|record| record.name == name)
        });
    }
    let (id, mut laptop) = (ScopeId::new(8, true), Member::join(&fixture, "laptop", "owner"));
    write_secrets(&laptop.device, "relayed");
    laptop.sync_peer(&mut outsider);
    outsider.sync(&fixture);
    laptop.sync(&fixture);
    let request = Request::Scope(scope::Request::GetKeys(vec![id]));
    wait_until("the request is answered", || {
        fixture.runtime.block_on(outsider.run_session(Some(request.clone()))).is_some()
    });
    let mut removed = Member::join(&fixture, "removed", "member");
    operator.call(&["device", "remove", &removed.device.get_device_id().to_string()]);
    assert_eq!(fixture.runtime.block_on(removed.run_session(Some(request))), None);

    save_archive_for_rollback(&fixture);
    write_secrets(&laptop.device, "lost");
    laptop.sync(&fixture);
    outsider.sync(&fixture);
    erase_disks_and_restore(&mut fixture);
    operator.call(&["sync"]);
    for _ in 0..2 {
        [&mut outsider, &mut laptop].into_iter().for_each(|member| member.sync(&fixture));
    }
    let [late_outsider, phone] =
        [("late", "member"), ("phone", "owner")].map(|(name, role)| Member::join(&fixture, name, role));
    for label in ["relayed", "lost"] {
        let item = phone.device.open_scope("gifts").unwrap().get(&format!("{SECRET}/{label}")).unwrap().item;
        assert_eq!(Vec::from_iter(item.iter_values().cloned()), [format!("{SECRET}-{label}").repeat(200)]);
    }

    let key = phone.device.read(|view| Ok(view.read_scope_key(id)?)).unwrap().unwrap().0;
    for (member, is_audience) in
        [(&laptop, true), (&phone, true), (&outsider, false), (&removed, false), (&late_outsider, false)]
    {
        for (bytes, is_erased) in [(&member.traffic, false), (&member.dump_store(), member.device.is_erased())] {
            assert_eq!([contains(bytes, CONTROL.repeat(200)), contains(bytes, id.build_prefix())], [!is_erased; 2]);
            // Even the audience stores and sends only ciphertext.
            assert_eq!((contains(bytes, SECRET), contains(bytes, key)), (false, is_audience));
        }
    }

    // The searches detect a planted leak, in a value that is compressed.
    let leak = [SECRET.as_bytes(), &key].concat().repeat(200);
    phone.device.open_scope("shared").unwrap().put("leak", leak).unwrap();
    let mut phone = phone;
    [&mut phone, &mut outsider].into_iter().for_each(|member| member.sync(&fixture));
    for bytes in [&outsider.traffic, &outsider.dump_store()] {
        assert!(contains(bytes, SECRET) && contains(bytes, key));
    }
}
