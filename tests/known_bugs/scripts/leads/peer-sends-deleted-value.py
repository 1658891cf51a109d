# Known issue, rank 2: A peer gives a new device a pending value that another device deleted, because withholding it
# could lose it.
"""A peer gives a new device a value that was deleted before that device joined.

The put and the delete are pending. Trigger: another device deletes the value. In the control its author does.
"""

from common import IS_CONTROL, Cluster, check_equal, run_script

SECRET = "door-code-7f3a9c51e8b24d60"


def run_scenario(root):
    cluster = Cluster(root)
    household = cluster.create_household()
    phone, hub = (cluster.join_device(household, name) for name in ("phone", "hub"))
    phone.run("sync")
    _, endpoint = hub.start_daemon("--offline", "--listen", "127.0.0.1:22000")
    phone.run("put", "secret", SECRET)
    phone.run("sync", "--peer", endpoint["listen_address"])
    (phone if IS_CONTROL else hub).run("delete", "secret")
    phone.run("sync", "--peer", endpoint["listen_address"])

    guest = cluster.join_device(household, "guest", should_sync=False)
    guest.run("sync", "--peer", endpoint["listen_address"])
    names = [path.name for path in guest.directory.iterdir() if path.is_file() and SECRET.encode() in path.read_bytes()]
    check_equal(names, [], "the new device's files that have the deleted value")


run_script(run_scenario)
