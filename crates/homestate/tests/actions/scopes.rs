//! The rules of private scopes that need a cloud under the test's control.

use homestate::{
    Exchange, Write,
    action::{Action, ActionWrite, Effect, Executor, Reason},
};
use homestate_core::{
    self as core, Role, contract,
    item::PreparedWrite,
    membership,
    request::{Request, Response},
    restore::ArchiveProgress,
    scope::{self, Scope, ScopeKey, ScopeRecord, StoredScopeKey},
    view::{ItemView, Transaction},
    wire::{CloseReason, Message},
};

use crate::world::*;

fn build_record(random: u64, members: &[&str]) -> ScopeRecord {
    ScopeRecord::new(random, "gifts", &Vec::from_iter(members.iter().map(|member| (*member).to_owned()))).unwrap()
}

fn create_scope(world: &mut World, record: &ScopeRecord) -> core::Result<Response> {
    world.authority.set_key_seed([7; 32]);
    world.send_as_operator(Request::Scope(scope::Request::Create(record.clone())))
}

/// The scope `gifts` has the member of the laptop and the phone, but not that of the watch.
fn create_world() -> World {
    let mut world = World::create();
    create_scope(&mut world, &build_record(2, &["gisela", "cloud"])).unwrap();
    world.sync_all();
    world
}

/// Saves a write as a faulty device would, without its checks.
fn save_unchecked(world: &World, index: usize, key: &str, value: &'static str) {
    let store = world.get_store(index);
    store
        .write(|transaction| {
            let prepared: PreparedWrite = transaction.prepare_write(&Write::put(key, value))?;
            Ok(transaction.write(prepared)?)
        })
        .unwrap();
}

#[test]
fn record_is_logged_only_once_its_key_is_archived() {
    let mut world = World::create();
    let (record, head) = (build_record(2, &["gisela"]), world.get_head());
    world.authority.set_key_seed([7; 32]);
    world.authority.set_archive_progress(ArchiveProgress::Through(head));
    world.authority.open_session(0, core::Principal::for_cloud(Role::Owner));
    for id in 0..2 {
        world
            .authority
            .receive(0, Message::Request { id, request: Request::Scope(scope::Request::Create(record.clone())) });
        world.run_rounds();
    }
    assert_eq!((world.authority.poll_reply(0), scope::list_scopes(&mut world.log).unwrap()), (None, Vec::new()));
    let (archived_log, head) = (world.log.clone(), world.get_head());
    let key = StoredScopeKey::load(&mut world.log, record.id).unwrap().unwrap().key;
    world.authority.set_archive_progress(ArchiveProgress::Through(head));
    world
        .authority
        .receive(0, Message::Request { id: 2, request: Request::Scope(scope::Request::Create(record.clone())) });
    world.run_rounds();
    assert_eq!(scope::list_scopes(&mut world.log).unwrap(), std::slice::from_ref(&record));

    // A restore loses the record. Its id cannot get another audience.
    world.restore_cloud(archived_log);
    assert!(create_scope(&mut world, &build_record(2, &["kim"])).unwrap_err().to_string().contains("is in use"));
    create_scope(&mut world, &record).unwrap();
    assert_eq!(StoredScopeKey::load(&mut world.log, record.id).unwrap().unwrap().key, key);
}

#[test]
fn private_scope_is_readable_only_after_a_sync_with_the_cloud() {
    let mut world = World::create();
    create_scope(&mut world, &build_record(2, &["gisela"])).unwrap();
    world.sync(LAPTOP);
    world.get_store(LAPTOP).open_scope("gifts").unwrap().put("idea", "scarf").unwrap();
    world.sync_peers(LAPTOP, PHONE);
    assert!(world.get_store(PHONE).open_scope("gifts").err().unwrap().to_string().contains("lacks the key"));
    world.change_leader();
    world.sync(PHONE);
    world.restart_device(PHONE);
    let item = world.get_store(PHONE).open_scope("gifts").unwrap().get("idea").unwrap().item;
    assert_eq!(Vec::from_iter(item.iter_values()), ["scarf"]);
}

#[test]
fn device_invites_only_for_its_own_member() {
    let mut world = World::create();
    world.authority.open_session(99, world.get_store(LAPTOP).get_principal().clone());
    let hello = Message::Hello(Default::default());
    [hello, Message::BacklogEnd].into_iter().for_each(|message| world.authority.receive(99, message));
    for (member, is_allowed) in [("kim", false), ("gisela", true)] {
        let invite = membership::Request::CreateInvite {
            secret_hash: [9; 32],
            member: member.into(),
            role: Role::Member,
            lifetime_ms: DAY_MS,
        };
        world.authority.receive(99, Message::Request { id: 1, request: Request::Membership(invite) });
        world.run_rounds();
        let is_response = |message: &Message| matches!(message, Message::Response { .. });
        let response = std::iter::from_fn(|| world.authority.poll_reply(99)).find(is_response);
        assert_eq!(matches!(response.unwrap(), Message::Response { result: Ok(_), .. }), is_allowed, "{member}");
    }
}

#[test]
fn outsiders_write_is_an_unreadable_conflict_beside_the_copied_value() {
    let mut world = create_world();
    let gifts = world.get_store(LAPTOP).open_scope("gifts").unwrap();
    gifts.put("idea", "scarf").unwrap();
    let stored_key = gifts.get_scope().encode_key("idea").unwrap();
    world.sync_all();
    assert!(world.get_store(WATCH).put(&stored_key, "forged").is_err());
    save_unchecked(&world, WATCH, &stored_key, "forged");
    save_unchecked(&world, WATCH, &format!("{stored_key}/forged"), "forged");
    world.sync(WATCH);
    world.sync(PHONE);

    let gifts = world.get_store(PHONE).open_scope("gifts").unwrap();
    let [read] = &gifts.list("").unwrap().items[..] else { panic!("a forged key is listed") };
    let readable = read.item.versions.iter().filter(|live| !read.unreadable_versions.contains(&live.version));
    assert_eq!(Vec::from_iter(readable.map(|live| live.value.clone().unwrap())), ["scarf"]);
    assert_eq!(read.unreadable_versions.len(), 1);
    let mut lines = Vec::new();
    assert!(gifts.export(&mut lines).unwrap_err().to_string().contains("lacks 1 values"));
    assert!(String::from_utf8(lines).unwrap().contains("scarf"));
}

#[test]
fn value_has_a_random_nonce_and_is_bound_to_its_scope_and_key() {
    let open_scope = |random| Scope::new(build_record(random, &["gisela"]).id, Some(ScopeKey([1; 32]))).unwrap();
    let (gifts, diary) = (open_scope(2), open_scope(4));
    let (key, value) = gifts.encode_write("a/b", Some("scarf".into()), b"seed").unwrap();
    let value = value.unwrap();
    assert_eq!(
        (gifts.decode_key(&key).unwrap(), gifts.decode_value(&key, &value).unwrap()),
        ("a/b".into(), "scarf".into())
    );
    assert_eq!(gifts.decode_value(&gifts.encode_key("a/c").unwrap(), &value), None);
    assert_eq!((diary.decode_key(&key), diary.decode_value(&diary.encode_key("a/b").unwrap(), &value)), (None, None));
    assert!(key.starts_with(&gifts.encode_prefix("a/").unwrap()));
    assert_ne!(key.rsplit('/').next(), gifts.encode_key("c/b").unwrap().rsplit('/').next());
    assert_eq!(key.len(), gifts.encode_key("a/sixteen-bytes-16").unwrap().len());
    for key in ["/", "a/", "/a", "a//b", "ä\"\\"] {
        assert_eq!(gifts.decode_key(&gifts.encode_key(key).unwrap()).as_deref(), Some(key));
    }

    let world = create_world();
    let store = world.get_store(LAPTOP);
    let gifts = store.open_scope("gifts").unwrap();
    let [first, second] = [(); 2].map(|()| {
        gifts.put("idea", "scarf").unwrap();
        let key = gifts.get_scope().encode_key("idea").unwrap();
        store.read(|view| Ok(core::view::ItemView::get_item(view, &key)?)).unwrap().versions.remove(0).value
    });
    assert_ne!(first, second);
}

#[test]
fn scopes_are_outside_the_default_scopes_tokens_counts_and_policy() {
    let mut world = create_world();
    world.set_policy(r#"{"kinds": {"*": {}}, "writers": {"": {"members": ["kim"]}}}"#);
    world.sync_all();
    let token = world.get_store(LAPTOP).list("").unwrap().token;
    let scoped_token = world.get_store(LAPTOP).open_scope("gifts").unwrap().get_change_token("").unwrap();
    assert_committed(
        &world.submit_and_sync(LAPTOP, Action { reads: vec![token.clone()], ..Action::new("all", "any") }),
    );
    for index in [LAPTOP, PHONE] {
        world.get_store(index).open_scope("gifts").unwrap().put("grant/idea", index.to_string()).unwrap();
    }
    world.sync(PHONE);
    world.sync(LAPTOP);
    let store = world.get_store(LAPTOP);
    assert_eq!(
        (store.get_status().unwrap().conflict_count, store.read_changes(&token, 10).unwrap().changes),
        (0, vec![])
    );
    let changes = store.read_changes(&scoped_token, 10).unwrap().changes;
    assert_eq!(Vec::from_iter(changes.into_iter().map(|change| change.key)), ["grant/idea"; 2]);
    assert!(!world.get_status(LAPTOP, "all").contested);
}

#[test]
fn concurrent_private_write_contests_a_private_action() {
    let mut world = create_world();
    let reads = vec![world.get_store(LAPTOP).open_scope("gifts").unwrap().list("idea/").unwrap().token];
    world.get_store(PHONE).open_scope("gifts").unwrap().put("idea/hat", "red").unwrap();
    assert_committed(
        &world.submit_and_sync(LAPTOP, Action { scope: Some("gifts".into()), reads, ..Action::new("order", "any") }),
    );
    world.sync(PHONE);
    world.sync(LAPTOP);
    assert!(world.get_status(LAPTOP, "order").contested);
}

#[test]
fn gate_refuses_a_stored_action_of_an_outsider_or_with_another_scopes_writes() {
    let mut world = World::create();
    let record = build_record(2, &[]);
    create_scope(&mut world, &record).unwrap();
    let scope = Scope::new(record.id, None).unwrap();
    let scoped_write = ActionWrite { key: scope.encode_key("idea").unwrap(), value: None };
    let token = core::token::ReadToken::for_prefix(
        &record.id.build_prefix(),
        false,
        core::token::ReadPoint::new(Default::default(), Default::default()),
    );
    for action in [
        scope.encode_action(Action::new("named", "any")).unwrap(),
        Action { writes: vec![scoped_write], ..Action::new("writing", "any") },
        Action { reads: vec![token], ..Action::new("reading", "any") },
    ] {
        let Response::Contract(contract::Response::Status(status)) =
            world.send_request(contract::Request::SubmitAction(action)).unwrap()
        else {
            panic!("no status")
        };
        assert_refused(&status, Reason::Policy);
    }
}

#[test]
fn webhook_gets_the_plaintext_and_its_result_is_encrypted() {
    let mut world = create_world();
    let payload = Some(r#"{"item":"scarf"}"#.parse().unwrap());
    let action = Action {
        scope: Some("gifts".into()),
        executor: Executor::Cloud,
        payload: payload.clone(),
        idempotency_key: Some("birthday".into()),
        ..Action::new("order", "any")
    };
    assert_committed(&world.submit_and_sync(LAPTOP, action));
    let id = contract::get_outbox(&mut world.log).unwrap().into_keys().next().unwrap();
    let started =
        world.send_request(contract::Request::StartAttempt { id: id.clone(), dispatcher: 1, retry_window_ms: None });
    let Response::Contract(contract::Response::Effect(contract::EffectState::Started(dispatch))) = started.unwrap()
    else {
        panic!("not started")
    };
    let Effect { request_id, idempotency_key, payload: actual, .. } = dispatch.effect;
    assert_eq!((request_id.as_str(), idempotency_key.as_deref(), &actual), ("order", Some("birthday"), &payload));
    let result = contract::EffectResult { result: payload.clone(), ..contract::Outcome::Succeeded.into() };
    world.send_request(contract::Request::FinishEffect { id: id.clone(), result }).unwrap();
    assert!(
        !contract::get_record(&mut world.log, &id)
            .unwrap()
            .unwrap()
            .get_status(&id)
            .result
            .unwrap()
            .as_str()
            .contains("scarf")
    );
    world.sync(LAPTOP);
    assert_eq!(world.get_status(LAPTOP, "order").result, payload);
}

#[test]
fn name_that_a_restore_leaves_twice_opens_neither_scope() {
    let mut world = World::create();
    let backup = world.log.clone();
    create_scope(&mut world, &build_record(2, &[])).unwrap();
    world.sync(LAPTOP);
    world.restore_cloud(backup);
    create_scope(&mut world, &build_record(4, &["gisela"])).unwrap();
    world.sync(LAPTOP);
    let store = world.get_store(LAPTOP);
    assert!(store.open_scope("gifts").err().unwrap().to_string().contains("several scopes"));
    assert!(store.open_scope("gifts~0000000000000005").unwrap().get_scope().is_private());
}

#[test]
fn lost_write_shows_its_key_only_to_the_audience() {
    let world = create_world();
    let stored_key = world.get_store(LAPTOP).open_scope("gifts").unwrap().get_scope().encode_key("idea").unwrap();
    let mut losses = homestate::Losses::default();
    [stored_key.as_str(), "default"].into_iter().for_each(|key| losses.add_write(Default::default(), Some(key)));
    for (index, expected) in [(LAPTOP, Some("idea")), (WATCH, None)] {
        let writes = world.get_store(index).decode_losses(losses.clone()).writes;
        assert_eq!([writes[0].key.as_deref(), writes[1].key.as_deref()], [expected, Some("default")]);
    }
}

#[test]
fn audience_returns_the_key_that_a_restore_without_the_archive_has_lost() {
    let mut world = World::create();
    let (backup, record) = (world.log.clone(), build_record(2, &["gisela"]));
    create_scope(&mut world, &record).unwrap();
    world.sync(LAPTOP);
    world.get_store(LAPTOP).open_scope("gifts").unwrap().put("idea", "scarf").unwrap();
    world.sync(LAPTOP);
    world.sync(WATCH);
    // The second restore loses the returned key.
    for is_last in [false, true] {
        world.restore_snapshot(backup.clone());
        world.sync(WATCH);
        if is_last {
            world.connect(PHONE);
            assert!(world.get_store(PHONE).open_scope("gifts").err().unwrap().to_string().contains("lacks the key"));
        }
        assert_eq!(StoredScopeKey::load(&mut world.log, record.id).unwrap(), None);
        world.sync(LAPTOP);
        assert!(StoredScopeKey::load(&mut world.log, record.id).unwrap().is_some());
    }
    // The phone gets it in its open session.
    world.put_from_cloud("any", "write");
    world.deliver_messages();
    let item = world.get_store(PHONE).open_scope("gifts").unwrap().get("idea").unwrap().item;
    assert_eq!(Vec::from_iter(item.iter_values()), ["scarf"]);
    world.sync(WATCH);
    assert_eq!(world.get_store(WATCH).read(|view| Ok(view.read_scope_key(record.id)?)).unwrap(), None);
}

#[test]
fn private_webhook_waits_for_the_key_that_a_restore_has_lost() {
    let mut world = World::create();
    let backup = world.log.clone();
    create_scope(&mut world, &build_record(2, &["gisela", "cloud"])).unwrap();
    [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    world.restore_snapshot(backup);
    // The watch has the scope's record, and never had its key.
    world.sync(WATCH);
    world.send_as_operator(Request::Restore(core::restore::Request::OverrideHold)).unwrap();
    let action = Action { scope: Some("gifts".into()), executor: Executor::Cloud, ..Action::new("scarf", "book") };
    world.submit(LAPTOP, action);
    // A held action precedes the keys that its session returns.
    world.open_link(LAPTOP);
    let mut incoming = Vec::new();
    let id = (0..10).find_map(|_| {
        world.step_device(LAPTOP, std::mem::take(&mut incoming));
        incoming = world.take_cloud_messages(LAPTOP);
        contract::get_outbox(&mut world.log).unwrap().into_keys().next()
    });
    world.disconnect(LAPTOP);
    let start = contract::Request::StartAttempt { id: id.unwrap(), dispatcher: 1, retry_window_ms: None };
    let start_webhook = |world: &mut World| match world.send_request(start.clone()).unwrap() {
        Response::Contract(contract::Response::Effect(state)) => state,
        other => panic!("the authority answered a start with {other:?}"),
    };
    assert!(matches!(start_webhook(&mut world), contract::EffectState::Deferred { .. }));
    world.sync(LAPTOP);
    let state = start_webhook(&mut world);
    assert!(matches!(&state, contract::EffectState::Started(sent) if sent.effect.request_id == "scarf"), "{state:?}");
}

#[test]
fn import_refuses_the_lines_of_several_scopes() {
    let world = create_world();
    let store = world.get_store(LAPTOP);
    let import_lines = |scopes: [Option<&str>; 2]| {
        let lines =
            scopes.map(|scope| serde_json::json!({"scope": scope, "key": "idea", "value": "scarf"}).to_string());
        store.open_scope("gifts").unwrap().import(lines.join("\n").as_bytes())
    };
    for scopes in [[Some("gifts"), Some("diary")], [Some("diary"), None]] {
        let error = import_lines(scopes).unwrap_err().to_string();
        assert!(error.contains("line 2") && error.contains("separately"), "{error}");
    }
    assert_eq!([[Some("gifts"), None], [Some("diary"); 2]].map(|scopes| import_lines(scopes).unwrap()), [2, 2]);
}

#[test]
fn returned_key_replaces_none_and_needs_the_logged_audience() {
    let mut world = create_world();
    let record = build_record(2, &["gisela", "cloud"]);
    let stored = StoredScopeKey::load(&mut world.log, record.id).unwrap().unwrap();
    let unlogged_record = build_record(4, &["gisela", "cloud"]);
    let keys = [record, unlogged_record].map(|record| StoredScopeKey { record, key: ScopeKey([1; 32]) });
    let response = world.send_as_operator(Request::Scope(scope::Request::ReturnKeys(keys.to_vec())));
    assert_eq!(response.unwrap(), Response::Scope(scope::Response::Keys(vec![stored])));
}

#[test]
fn damaged_store_of_a_removed_device_names_its_lost_private_write_and_exports_the_others() {
    let mut world = create_world();
    let gifts = world.get_store(PHONE).open_scope("gifts").unwrap();
    for key in ["intact", "destroyed"] {
        gifts.put(key, "unsent").unwrap();
    }
    let stored_key = gifts.get_scope().encode_key("destroyed").unwrap();
    let item = world.get_store(PHONE).read(|view| Ok(view.get_item(&stored_key)?)).unwrap();
    let ciphertext = item.iter_values().next().unwrap().clone();
    world.damage_device(PHONE, |bytes| {
        let offset = bytes.windows(ciphertext.len()).position(|window| window == ciphertext).unwrap();
        bytes[offset..offset + ciphertext.len()].fill(0);
    });
    let store = world.get_store(PHONE);
    let [lost] = &store.verify().unwrap().lost.writes[..] else { panic!("expected one lost write") };
    assert_eq!((lost.scope.as_deref(), lost.key.as_deref()), (Some("gifts"), Some("destroyed")));

    let mut exchange = Exchange::for_cloud();
    exchange.run_step(store, Vec::new(), usize::MAX);
    assert!(exchange.run_step(store, vec![Message::Close(CloseReason::DeviceRemoved)], usize::MAX).error.is_some());
    assert_eq!(store.list_own_scopes().unwrap(), ["gifts"]);
    let mut lines = Vec::new();
    let error = store.open_scope("gifts").unwrap().export(&mut lines).unwrap_err();
    assert!(error.to_string().contains("lacks 1 damaged writes"), "{error}");
    assert_eq!(String::from_utf8(lines).unwrap(), "{\"scope\":\"gifts\",\"key\":\"intact\",\"value\":\"unsent\"}\n");
}

#[test]
fn reported_removal_of_a_member_withholds_the_key_from_a_later_member_with_its_name() {
    let mut world = World::create();
    let (principal, record) = (world.get_store(WATCH).get_principal().clone(), build_record(2, &["gisela", "kim"]));
    create_scope(&mut world, &record).unwrap();
    world.sync_all();
    let backup = world.log.clone();
    let removal = core::erasure::Request::RemoveMember { id: 1, member: principal.member.clone() };
    world.send_as_operator(Request::Erasure(removal)).unwrap();
    world.sync(LAPTOP);
    world.restore_snapshot(backup);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    let (secret_hash, device, member) = ([9; 32], get_device_id(9), principal.member.clone());
    world.change_membership(membership::Request::CreateInvite {
        secret_hash,
        member,
        role: principal.role,
        lifetime_ms: 1,
    });
    world.change_membership(membership::Request::Enroll {
        secret_hash,
        device,
        name: "later".into(),
        key_hash: secret_hash,
    });
    let (session, request) = (u64::MAX, Request::Scope(scope::Request::GetKeys(vec![record.id])));
    let principal = core::Principal { device, ..principal };
    world.authority.open_session(session, principal);
    for message in [Message::Hello(Default::default()), Message::BacklogEnd, Message::Request { id: 1, request }] {
        world.authority.receive(session, message);
    }
    world.run_rounds();
    let result = std::iter::from_fn(|| world.authority.poll_reply(session)).find_map(|reply| match reply {
        Message::Response { result, .. } => Some(result),
        _ => None,
    });
    assert_eq!(result, Some(Ok(Response::Scope(scope::Response::Keys(Vec::new())))));
}

#[test]
fn member_that_is_removed_during_a_creation_gets_no_key() {
    for members in [&["gisela", "kim"][..], &["kim"]] {
        let mut world = World::create();
        let (record, head) = (build_record(2, members), world.get_head());
        world.authority.set_key_seed([7; 32]);
        world.authority.set_archive_progress(ArchiveProgress::Through(head));
        world.authority.open_session(0, core::Principal::for_cloud(Role::Owner));
        let removal = core::erasure::Request::RemoveMember { id: 1, member: "kim".into() };
        for request in [Request::Scope(scope::Request::Create(record.clone())), Request::Erasure(removal)] {
            world.authority.receive(0, Message::Request { id: 0, request });
            world.run_rounds();
        }
        world.change_leader();
        let error = create_scope(&mut world, &record).unwrap_err().to_string();
        assert!(error.contains("was removed during") || error.contains("was deleted"), "{error}");
        assert_eq!(scope::list_scopes(&mut world.log).unwrap(), []);
        let stored = StoredScopeKey::load(&mut world.log, record.id).unwrap();
        assert!(stored.is_none_or(|stored| !stored.record.includes(Some("kim"))));
    }
}

#[test]
fn creation_that_is_repeated_after_a_restore_gives_no_scope_a_second_key() {
    let mut world = World::create();
    let (backup, record) = (world.log.clone(), build_record(2, &["gisela"]));
    // Each restore loses the scope and its key, which only one store has received.
    for (seed, index, value) in [(1, LAPTOP, "scarf"), (2, PHONE, "book")] {
        if index == PHONE {
            world.restore_snapshot(backup.clone());
            world.send_as_operator(Request::Restore(core::restore::Request::OverrideHold)).unwrap();
        }
        world.authority.set_key_seed([seed; 32]);
        let request = Request::Scope(scope::Request::Create(record.clone()));
        let response = world.send_as_operator(request.clone()).unwrap();
        assert_eq!(world.send_as_operator(request).unwrap(), response);
        world.sync(index);
        world.get_store(index).open_scope("gifts").unwrap().put("idea", value).unwrap();
        world.sync(index);
    }
    (0..3).for_each(|_| world.sync_all());
    for store in [LAPTOP, PHONE].map(|index| world.get_store(index)) {
        let mut values = Vec::new();
        for name in store.list_own_scopes().unwrap() {
            let item = store.open_scope(name.as_str()).unwrap().get("idea").unwrap().item;
            values.extend(item.iter_values().cloned());
        }
        values.sort();
        assert_eq!(values, ["book", "scarf"]);
    }
}
