# An export before the first write of a new fd4c218 leader is refused

The script is `backup/export-refused-after-old-leader-change`.

An fd4c218 leader recorded one time for a household's first increment in both of these histories:

1. Its predecessor committed the write and stopped. It loaded the household at time T, and archived the write with T.
2. It committed the write itself at T.

The segments are the same. For a time before T, the export must have the write in the first history and lack it in the second,
so it refuses. fd4c218 answered the first wrongly. Later releases mark the first case, and are not affected.
