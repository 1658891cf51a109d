# Known issue, rank 3: An oversized transaction takes ten times its size in memory before its refusal.
"""A transaction above the limit is parsed whole before its refusal, into many times its memory reservation.

The body has 60 MB of small writes. The control's has 60 MB of large ones. Both get status 400.
"""

from common import IS_CONTROL, read_peak_memory_mib, require, run_scenario

# Twice the daemon's documented 64 + 128 MiB.
MAX_GROWTH_MIB = 384


def send_oversized_transaction(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone = cluster.join_device("phone")
    phone.start_daemon()
    initial_mib = read_peak_memory_mib(phone.process.pid)
    write_count, value = (600, "x" * 100_000) if IS_CONTROL else (2_000_000, "")
    status, body = phone.try_daemon("write", writes=[{"key": f"{n:x}", "value": value} for n in range(write_count)])
    require(status != 200, f"the transaction was saved: {str(body)[:100]}")
    growth_mib = read_peak_memory_mib(phone.process.pid) - initial_mib
    expected = f"a refusal within a growth of {MAX_GROWTH_MIB} MiB"
    return growth_mib <= MAX_GROWTH_MIB, expected, f"status {status} after {growth_mib} MiB"


run_scenario(send_oversized_transaction)
