//! A proxy setting that cannot work fails at once.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use crate::support::*;

/// Returns the URL of a proxy that answers each request with `status`, and the number of its requests.
fn start_proxy(status: &'static str) -> (String, Arc<AtomicUsize>) {
    let (listener, request_count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    let result = (format!("http://gisela:outdated@{}", listener.local_addr().unwrap()), request_count.clone());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            BufReader::new(&client).lines().map_while(Result::ok).find(String::is_empty);
            request_count.fetch_add(1, SeqCst);
            let _ = write!(client, "HTTP/1.1 {status}\r\nContent-Length: 4\r\n\r\nbody");
        }
    });
    result
}

#[test]
fn a_refusal_or_a_malformed_setting_is_not_retried() {
    let fixture = Fixture::start();
    let ([hub], phone) = (fixture.join_owners(["hub"]), fixture.get_device("phone"));
    let invite = fixture.create_invite(&fixture.household, "owner");
    for (device, arguments) in [(&hub, &["sync", "--timeout=100"][..]), (&phone, &["join", "--name=phone", &invite])] {
        let expect_error = |url: &str, cause| {
            let mut command = device.build_command(PROGRAM);
            command.env("HOMESTATE_PROXY", url).args(arguments);
            let result = run_process(command, b"");
            result.expect_error(cause);
            assert!(!result.stderr.contains("timed out") && !result.stderr.contains("outdated"), "{result:?}");
        };
        for status in ["407 Proxy Authentication Required", "403 Forbidden"] {
            let (url, request_count) = start_proxy(status);
            expect_error(&url, status);
            assert!(request_count.load(SeqCst) <= 6, "{request_count:?} requests for three addresses");
        }
        expect_error("http://gisela:outdated@proxy.test:port", "HOMESTATE_PROXY is invalid");
    }
}

#[test]
fn a_daemon_does_not_repeat_a_refused_password() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let (url, request_count) = start_proxy("407 Proxy Authentication Required");
    let _daemon = hub.spawn_daemon(hub.build_command(PROGRAM).arg("serve").env("HOMESTATE_PROXY", url));
    (0..5).for_each(|_| hub.run(&["sync"]).expect_error("407"));
    assert!(request_count.load(SeqCst) <= 3, "{request_count:?} requests for three addresses");
}
