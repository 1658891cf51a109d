# Known issue, rank 2: A service write over interleaved transactions takes minutes.
# Not strict: it depends on the machine's speed.
# Needs 3 cores for 150 s.
"""The service stores 3 million small items in 30 transactions whose keys interleave. It then overwrites 30,000
consecutive keys in one transaction, which must end within 40 s.

With `--control` each of the 30 transactions has consecutive keys.
"""

from common import IS_CONTROL, Cluster, Violation, run_script

TRANSACTION_COUNT, WRITE_COUNT, TIMEOUT_S = 30, 100_000, 40


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()

    def write_items(indexes, value, timeout_s):
        writes = [{"key": f"k/{index:07}", "value": value} for index in indexes]
        cluster.call_service(household, "write", http_timeout_s=timeout_s, writes=writes)

    for transaction in range(TRANSACTION_COUNT):
        consecutive = range(transaction * WRITE_COUNT, (transaction + 1) * WRITE_COUNT)
        interleaved = range(transaction, TRANSACTION_COUNT * WRITE_COUNT, TRANSACTION_COUNT)
        write_items(consecutive if IS_CONTROL else interleaved, "a", 300)
    try:
        write_items(range(30_000), "b", TIMEOUT_S)
    except TimeoutError:
        raise Violation(f"expected an answer to the overwrite of 30,000 keys within {TIMEOUT_S} s, got none") from None


run_script(run_scenario)
