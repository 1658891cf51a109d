//! Backup locations that are full, silent, or not the same on every node.

use std::{fs, net::TcpListener};

use homestate_server::launcher::ClusterOptions;

use crate::support::*;

/// Runs `cluster ARGUMENTS` in the test directory.
fn run_command(fixture: &Fixture, arguments: &str) -> CommandResult {
    fixture.get_device("operator").run(&Vec::from_iter(format!("cluster {arguments} --cluster cluster").split(' ')))
}

#[test]
fn archive_does_not_start_in_an_empty_directory_that_one_node_lacks() {
    let fixture = Fixture::start_with_mounts(ClusterOptions::for_loopback(3, None).unwrap(), |directory| {
        let (path, config_path) = (directory.get_path().join("unshared"), directory.get_config_path(3));
        fs::create_dir(&path).unwrap();
        format!(r#"[ "$3" != {} ] || mount -t tmpfs none {}; "#, config_path.display(), path.display())
    });
    let Some(fixture) = fixture else { return };
    fs::create_dir(fixture.get_path("shared")).unwrap();
    for command in ["backup", "move-archive"] {
        let archive = run_command(&fixture, "show-archive").expect_json(0);
        run_command(&fixture, &format!("{command} --location cluster/unshared")).expect_error("every node must mount");
        assert_eq!(run_command(&fixture, "show-archive").expect_json(0), archive);
        assert_eq!(fs::read_dir(fixture.get_path("cluster/unshared")).unwrap().count(), 0);
        run_command(&fixture, "backup --location shared").expect_json(0);
    }
}

#[test]
fn keep_frees_a_full_location_unless_a_kept_backup_is_damaged() {
    let options = ClusterOptions { shard_count: Some(1), ..ClusterOptions::for_loopback(1, None).unwrap() };
    let fixture = Fixture::start_with_mounts(options, |directory| {
        let path = directory.get_path().join("small");
        fs::create_dir(&path).unwrap();
        format!("mount -t tmpfs -o size=1m none {}; ", path.display())
    });
    let Some(fixture) = fixture else { return };
    fixture.create_household();
    let run = |command: &str| run_command(&fixture, &format!("{command} --location cluster/small"));
    let count_backups = || run("list-backups").expect_json(0)["backups"].as_array().unwrap().len();
    (0..8).for_each(|_| _ = run("backup --full").expect_json(0));
    let pid = fixture.cluster.list_processes().nodes[0].pid;
    let root = format!("/proc/{pid}/root{}", fixture.get_path("cluster/small").display());
    fs::write(format!("{root}/filler"), vec![0; 1 << 20]).unwrap_err();

    let objects = fs::read_dir(format!("{root}/homestate-v2/shards/0/data")).unwrap();
    let newest_path = objects.map(|entry| entry.unwrap().path()).max().unwrap();
    let (content, file) = (fs::read(&newest_path).unwrap(), fs::File::options().write(true).open(newest_path).unwrap());
    let overwrite = |bytes: &[u8]| std::os::unix::fs::FileExt::write_all_at(&file, bytes, 0).unwrap();
    overwrite(b"damaged");
    run("backup --keep 1").expect_error("No space left");
    assert_eq!(count_backups(), 8);
    overwrite(&content);
    run("backup --keep 1").expect_json(0);
    assert_eq!(count_backups(), 1);
    assert_eq!(run("verify-backup").expect_json(0)["household_count"], 1);
}

#[test]
fn commands_do_not_await_the_retries_of_a_silent_store() {
    let store = TcpListener::bind("127.0.0.1:0").unwrap();
    let fixture = Fixture::start_program(ClusterOptions::for_loopback(1, None).unwrap(), |directory| {
        let keys = "AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_ALLOW_HTTP=true";
        write_node_wrapper(directory, &format!("env {keys} AWS_ENDPOINT=http://{}", store.local_addr().unwrap()))
    });
    std::thread::scope(|scope| {
        for command in ["backup", "restore", "verify-backup"] {
            let (operator, location) = (fixture.get_device("operator"), "s3://bucket/prefix");
            let arguments = ["cluster", command, "--location", location, "--cluster", "cluster"];
            scope.spawn(move || operator.run(&arguments).expect_error("the backup location did not answer"));
        }
    });
}
