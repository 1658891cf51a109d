# Known issue, rank 3: Search unescapes plain text that starts like JSON.
"""Search decodes JSON escapes in plain text that starts with a bracket or a quote."""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    device = cluster.join_device(cluster.create_household(), "laptop")
    device.run("put", "note", ("todo:" if IS_CONTROL else "[todo]") + r' print the files in "D:\backup\taxes"')
    hit_counts = [len(device.run("search", query)["items"]) for query in ("taxes", "axes")]
    check_equal(hit_counts, [1, 0], "hits of 'taxes' and of 'axes'")


run_script(run_scenario)
