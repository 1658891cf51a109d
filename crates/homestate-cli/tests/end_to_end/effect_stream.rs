//! The daemon's clients as effect handlers.

use serde_json::json;

use crate::{http::HttpClient, support::*};

#[test]
fn a_confirmed_outcome_survives_a_kill() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for request_id in (0..20).map(|index| format!("timer-{index}")) {
        let daemon = laptop.start_daemon(&["--offline"]);
        let client = HttpClient::for_daemon(&daemon);
        let mut effects = client.open_stream("effect/stream");
        let action = json!({ "request_id": request_id, "kind": "set_timer", "executor": "device" });
        std::thread::scope(|scope| {
            // The kill may interrupt this command.
            scope.spawn(|| laptop.submit_action(&action, &[]));
            let effect_id = effects.read_event("effect").data["effect_id"].take();
            client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "failed" }));
            drop(daemon);
        });
        assert_eq!(laptop.call(&["action", "status", &request_id])["outcome"], "failed");
    }
}
