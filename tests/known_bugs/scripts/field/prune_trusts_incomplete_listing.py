"""During `backup --keep 3`, stat of one kept manifest fails with ESTALE, as on NFS. Needs `cc`. --control has no
error."""

import subprocess
import time

from common import IS_CONTROL, Cluster, run_test

STAT_ERROR_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
/* Fails for the path that is the target of the symbolic link $STALE_PATH_LINK, while that link exists. */
int statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
    char stale_path[4096] = {0};
    if (readlink(getenv("STALE_PATH_LINK"), stale_path, 4095) > 0
        && mask && directory && strcmp(path, stale_path) == 0) {
        errno = ESTALE;
        return -1;
    }
    return ((__typeof__(&statx)) dlsym(RTLD_NEXT, "statx"))(directory, path, flags, mask, status);
}
"""


def test(root):
    location, library, link, cluster = (
        root.resolve() / "backups",
        root / "stat_error.so",
        root / "stale",
        Cluster(root, 1),
    )
    location.mkdir()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"],
        input=STAT_ERROR_SOURCE,
        text=True,
        check=True,
    )
    cluster.environment = {"LD_PRELOAD": str(library), "STALE_PATH_LINK": str(link)}
    household = cluster.start().create_household()
    cluster.call(household, "put", key="note", value="first")
    first_backup = cluster.run("cluster", "backup", "--location", location)["backup"]
    [manifest] = location.glob("*/shards/0/manifests/*")
    time.sleep(1)
    export_time_ms = int(time.time() * 1000)
    time.sleep(1)
    cluster.call(household, "put", key="note", value="second")
    cluster.run("cluster", "backup", "--location", location)

    if not IS_CONTROL:
        link.symlink_to(manifest)
    exit_code = cluster.try_run("cluster", "backup", "--location", location, "--keep", 3)[0]
    link.unlink(missing_ok=True)
    is_listed = first_backup in cluster.run("cluster", "list-backups", "--location", location)["backups"]
    verification = cluster.try_run("cluster", "verify-backup", "--location", location, "--backup", first_backup)
    print("export:", cluster.try_run("household", "export", "--household", household, "--at", export_time_ms)[:2])
    return verification[0] == 0, (
        f"expected the first of 3 kept backups to be intact; got backup exit {exit_code}, "
        f"listed: {is_listed}, verify-backup: {verification[1]}"
    )


run_test(test)
