# Known issue, rank 3: A download is interrupted in its last chunk, and compaction then drops the log's last record. The
# chunk starts again from its first byte.
"""An interrupted chunk is sent again from its start after compaction has dropped its last record."""

from common import check_seed

check_seed(1200033616, "device 3 sent and received", "--links")
