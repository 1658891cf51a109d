//! An `--exec` handler's outcome, lifetime and streams.

use std::{
    fs,
    os::unix::{
        fs::PermissionsExt,
        process::{CommandExt, ExitStatusExt},
    },
    process::{Command, Stdio},
};

use serde_json::{Value, json};

use crate::{http::HttpClient, support::*};

/// Creates `started`, and waits for `release`.
const GATED_HANDLER: &str = "touch started; until [ -e release ]; do sleep 0.02; done";
/// Exceeds the capacity of a pipe and of the log's queue.
const LARGE_OUTPUT: &str = "head -c 50000000 /dev/zero";

fn start_laptop() -> (Fixture, Device) {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    (fixture, laptop)
}

fn build_timer(request_id: &str) -> Value {
    json!({ "request_id": request_id, "kind": "set_timer", "executor": "device", "payload": "x".repeat(100_000) })
}

fn build_submission(fixture: &Fixture, laptop: &Device, request_id: &str, options: &[&str]) -> Command {
    for name in ["started", "release", "ended"] {
        let _ = fs::remove_file(fixture.get_path(name));
    }
    fs::write(fixture.get_path("action.json"), build_timer(request_id).to_string()).unwrap();
    let mut command = laptop.build_command(PROGRAM);
    command.args(["action", "submit", "action.json"]).args(options).stdout(Stdio::null()).process_group(0);
    command
}

fn wait_for_file(fixture: &Fixture, name: &str) {
    wait_until(&format!("{name} exists"), || fixture.get_path(name).exists());
}

fn release_handler(fixture: &Fixture) {
    fs::write(fixture.get_path("release"), "").unwrap();
}

/// A negative `pid` is a process group.
fn send_signal(pid: i32, signal: i32) {
    // SAFETY: `kill` has no memory effects, and the caller has not reaped the process.
    assert_eq!(unsafe { libc::kill(pid, signal) }, 0);
}

fn get_outcome(laptop: &Device, request_id: &str) -> Value {
    laptop.call(&["action", "status", request_id])["outcome"].take()
}

#[test]
fn only_exit_code_10_is_failed_and_only_a_handler_that_cannot_start_is_not_run() {
    let (fixture, laptop) = start_laptop();
    let create_script = |name: &str, text: &str, mode| {
        let path = fixture.get_path(name);
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        path.display().to_string()
    };
    let cases = [
        ("grep -q set_timer".to_owned(), "succeeded"),
        ("exit 10".to_owned(), "failed"),
        ("exit 1".to_owned(), "unknown"),
        ("kill -9 $$".to_owned(), "unknown"),
        ("/no/such/handler --flag >> /dev/null 2>&1".to_owned(), "not_run"),
        ("no-such-handler".to_owned(), "not_run"),
        ("'/no/such handler' --flag".to_owned(), "not_run"),
        ("/no/@such/handler".to_owned(), "not_run"),
        (format!("\"{}\"", create_script("with space", "", 0o644)), "not_run"),
        ("HOME=/no/such/directory true".to_owned(), "succeeded"),
        ("/bin/s[h] -c true".to_owned(), "succeeded"),
        ("${UNSET_VARIABLE}/bin/sh -c true".to_owned(), "succeeded"),
        (create_script("unmarked", "#!/bin/sh\n", 0o644), "not_run"),
        (create_script("orphan", "#!/no/such/interpreter\n", 0o755), "not_run"),
        (format!("sh {}", create_script("started", "no-such-command\n", 0o644)), "unknown"),
        ("/no/such/handler 'seat=aisle&bags=1' \"a;b\" c\\|d".to_owned(), "not_run"),
        ("$PWD/no/such/handler".to_owned(), "not_run"),
        (format!("\"$UNSET_VARIABLE\"{}", create_script("expanded", "", 0o644)), "not_run"),
        ("$UNSET_VARIABLE sh -c 'exit 127'".to_owned(), "unknown"),
        ("${UNSET_VARIABLE}/bin/sh -c 'exit 127'".to_owned(), "unknown"),
        ("${UNSET_VARIABLE:-sh -c} 'exit 127'".to_owned(), "unknown"),
        ("/no/such/handler \"$(true)\"".to_owned(), "unknown"),
        ("/no/such/handler # it's\ntrue # it's".to_owned(), "succeeded"),
        ("true; no-such-handler".to_owned(), "unknown"),
        ("exit 127".to_owned(), "unknown"),
    ];
    for (index, (command, expected)) in cases.iter().enumerate() {
        let status = laptop.submit_action(&build_timer(&index.to_string()), &["--exec", command]).expect_json(0);
        assert_eq!(status["outcome"], *expected, "{command}");
    }
    for command in ["", " \n"] {
        let refused = laptop.submit_action(&build_timer("blank"), &["--exec", command]);
        assert!(refused.exit_code != Some(0) && refused.stderr.contains("the command is empty"), "{}", refused.stderr);
    }
    let unread = laptop.submit_action(&build_timer("unread"), &["--exec=sleep 600", "--exec-timeout=0.05"]);
    assert_eq!(unread.expect_json(0)["outcome"], "unknown");
    let printed = laptop.submit_action(&build_timer("print"), &["--exec=echo first; echo second >> /dev/stderr"]);
    assert_eq!(printed.stderr, "first\nsecond\n");
}

#[test]
fn a_handler_whose_program_is_removed_while_it_runs_is_unknown() {
    let (fixture, laptop) = start_laptop();
    let path = fixture.get_path("handler");
    for (index, command) in ["./handler", "$PWD/handler"].into_iter().enumerate() {
        fs::write(&path, "#!/bin/sh\nrm \"$0\"\nexit 127\n").unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        let status = laptop.submit_action(&build_timer(&index.to_string()), &["--exec", command]).expect_json(0);
        assert_eq!((&status["outcome"], path.exists()), (&json!("unknown"), false), "{command}");
    }
}

#[test]
fn a_stop_signal_waits_for_the_handler_and_stores_its_outcome() {
    let (fixture, laptop) = start_laptop();
    for uses_daemon in [false, true] {
        let _daemon = uses_daemon.then(|| laptop.start_daemon(&[]));
        for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
            let request_id = format!("{uses_daemon}-{signal}");
            let mut command = build_submission(&fixture, &laptop, &request_id, &["--exec", GATED_HANDLER]);
            let log = fs::File::create(fixture.get_path("log")).unwrap();
            let mut process = Process(restore_hangup(&mut command).stderr(log).spawn().unwrap());
            wait_for_file(&fixture, "started");
            send_signal(-(process.0.id() as i32), signal);
            wait_until("the command waits", || {
                fs::read_to_string(fixture.get_path("log")).unwrap().contains("Waiting")
            });
            release_handler(&fixture);
            assert_eq!(process.0.wait().unwrap().signal(), Some(signal));
            assert_eq!(get_outcome(&laptop, &request_id), "succeeded");
        }
    }
}

/// The tests may run under `nohup`.
fn restore_hangup(command: &mut Command) -> &mut Command {
    // SAFETY: `signal` is async-signal-safe.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGHUP, libc::SIG_DFL);
            Ok(())
        })
    }
}

#[test]
fn sighup_stops_a_daemon_after_its_handler_and_does_not_stop_a_node() {
    let (mut fixture, laptop) = start_laptop();
    let mut command = laptop.build_command(PROGRAM);
    let daemon = laptop.spawn_daemon(restore_hangup(command.args(["serve", "--exec", GATED_HANDLER])));
    let _submission = Process(build_submission(&fixture, &laptop, "timer", &[]).spawn().unwrap());
    wait_for_file(&fixture, "started");
    send_signal(daemon.get_pid() as i32, libc::SIGHUP);
    (1..=3).for_each(|node| fixture.cluster.signal_node(node, libc::SIGHUP).unwrap());
    release_handler(&fixture);
    let is_stopped = || !laptop.directory.join("daemon.json").exists() && laptop.run(&["status"]).exit_code == Some(0);
    wait_until("the daemon has stopped", is_stopped);
    assert_eq!(get_outcome(&laptop, "timer"), "succeeded");
    fixture.wait_until_healthy();
}

#[test]
fn a_killed_commands_handler_keeps_its_streams_and_cannot_be_refunded_while_it_runs() {
    let (fixture, laptop) = start_laptop();
    let handler = format!("set -e; {GATED_HANDLER}; cat > input.json; {LARGE_OUTPUT}; touch ended");
    let options = ["--exec", &handler, "--exec-timeout=600"];
    let mut process =
        Process(build_submission(&fixture, &laptop, "timer", &options).stderr(Stdio::piped()).spawn().unwrap());
    wait_for_file(&fixture, "started");
    send_signal(-(process.0.id() as i32), libc::SIGKILL);
    process.0.wait().unwrap();
    drop(process);
    let report_failure = || laptop.run(&["action", "report", "timer", "--outcome=failed"]);
    report_failure().expect_error("its handler is running");
    for outcome in ["--outcome=failed", "--outcome=not_run"] {
        laptop.run(&["action", "report", "timer", "--device=laptop", outcome]).expect_error("its handler is running");
    }
    assert_eq!(get_outcome(&laptop, "timer"), "unknown");

    release_handler(&fixture);
    wait_for_file(&fixture, "ended");
    let input: Value = serde_json::from_slice(&fs::read(fixture.get_path("input.json")).unwrap()).unwrap();
    assert_eq!(input["payload"], build_timer("timer")["payload"]);
    wait_until("the report is accepted", || report_failure().exit_code == Some(0));
}

#[test]
fn the_timeout_ends_the_handler_of_a_killed_or_stopped_command() {
    let (fixture, laptop) = start_laptop();
    for signal in ["KILL", "STOP"] {
        // Each process of the handler inherits descriptor 9, so the reader ends with the last of them.
        assert!(laptop.build_command("mkfifo").arg(signal).status().unwrap().success());
        let mut reader = Process(laptop.build_command("cat").arg(signal).spawn().unwrap());
        let handler = format!("exec 9> {signal}; kill -{signal} $PPID; timeout 600 sleep 600; true");
        let mut command = build_submission(&fixture, &laptop, signal, &["--exec", &handler, "--exec-timeout=10"]);
        let _process = Process(command.spawn().unwrap());
        wait_until("the handler has ended", || reader.0.try_wait().unwrap().is_some());
    }
}

#[test]
fn a_stalled_or_closed_log_harms_no_handler_and_blocks_no_daemon() {
    let (_fixture, laptop) = start_laptop();
    for is_closed in [false, true] {
        let (reader, writer) = std::io::pipe().unwrap();
        let _reader = (!is_closed).then_some(reader);
        let mut command = laptop.build_command(PROGRAM);
        command.args(["serve", "--exec", LARGE_OUTPUT]).env("HOMESTATE_LOG", "trace").stderr(writer);
        let daemon = laptop.spawn_daemon(&mut command);
        for index in 0..3 {
            let action = build_timer(&format!("{is_closed}-{index}"));
            let status = HttpClient::for_daemon(&daemon).post("action/submit", json!({ "action": action }));
            assert_eq!(status["outcome"], "succeeded");
            laptop.call(&["sync"]);
        }
        send_signal(daemon.get_pid() as i32, libc::SIGTERM);
        let is_stopped =
            || !laptop.directory.join("daemon.json").exists() && laptop.run(&["status"]).exit_code == Some(0);
        wait_until("the daemon has stopped", is_stopped);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_handler_has_no_terminal_to_wait_for() {
    let (fixture, laptop) = start_laptop();
    build_submission(&fixture, &laptop, "prompt", &[]);
    let (mut master, mut slave) = (0, 0);
    // SAFETY: the first two pointers are valid, and the others may be null.
    assert_eq!(
        unsafe { libc::openpty(&mut master, &mut slave, std::ptr::null_mut(), std::ptr::null(), std::ptr::null()) },
        0
    );
    let mut command = laptop.build_command(PROGRAM);
    command.args(["action", "submit", "action.json", "--exec=head -n 1 /dev/tty || exit 10", "--exec-timeout=100"]);
    // SAFETY: both calls are async-signal-safe.
    unsafe {
        command.pre_exec(move || match libc::setsid() >= 0 && libc::ioctl(slave, libc::TIOCSCTTY, 0) == 0 {
            true => Ok(()),
            false => Err(std::io::Error::last_os_error()),
        });
    }
    assert_eq!(run_process(command, b"").exit_code, Some(0));
    assert_eq!(get_outcome(&laptop, "prompt"), "failed");
}

#[cfg(target_os = "linux")]
#[test]
fn the_timeout_ends_a_child_that_has_its_own_session() {
    check_timeout_ends_child("setsid timeout 600 sleep 600; true");
}

#[cfg(target_os = "linux")]
#[test]
fn the_timeout_ends_a_child_that_has_daemonized() {
    check_timeout_ends_child("(setsid sleep 600 </dev/null >/dev/null 2>&1 &); sleep 600; true");
}

/// `handler` starts a child that inherits its descriptor 9.
#[cfg(target_os = "linux")]
fn check_timeout_ends_child(handler: &str) {
    let (fixture, laptop) = start_laptop();
    assert!(laptop.build_command("mkfifo").arg("fifo").status().unwrap().success());
    let mut reader = Process(laptop.build_command("cat").arg("fifo").spawn().unwrap());
    let options = [&format!("--exec=exec 9> fifo; {handler}"), "--exec-timeout=10"];
    let _process = Process(build_submission(&fixture, &laptop, "timer", &options).spawn().unwrap());
    wait_until("the child has ended", || reader.0.try_wait().unwrap().is_some());
}

#[test]
fn an_unknown_outcome_cannot_be_refunded_while_a_background_process_of_its_handler_runs() {
    let (fixture, laptop) = start_laptop();
    let handler = format!("({GATED_HANDLER}) & exit 1");
    let mut command = build_submission(&fixture, &laptop, "timer", &["--exec", &handler]);
    assert!(command.stderr(Stdio::null()).status().unwrap().success());
    let report_failure = || laptop.run(&["action", "report", "timer", "--outcome=failed"]);
    let early_report = report_failure();
    release_handler(&fixture);
    early_report.expect_error("its handler is running");
    wait_until("the report is accepted", || report_failure().exit_code == Some(0));
}
