# `contested` after two restores

A write's `read_position` does not name its log, so the submitter infers the log from the fork of the write's reupload. It knows where the commit
was only in the logs that it has downloaded.

- If it has seen no log with that fork, the write counts as concurrent. The script shows this.
- If two lost logs have the same fork, the write may be compared with the other's position. That can miss a concurrent write if the submitter
  never saw the author's log.

[Keeping the positions for each fork](../bugs/restores-miss-contested-writes.md) fixed the other cases. Recording the uploader's generation would
not suffice, since a store that has reported still holds read positions of the earlier log. The author would have to list the commits that it had seen.
