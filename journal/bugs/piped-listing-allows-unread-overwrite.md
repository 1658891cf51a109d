# A put in a `list`, `search` or `export` pipeline overwrote an unread version

**Found by** a model tester of the service and the clients.

**Symptom.** In `homestate list | while read ...; do homestate put ...; done`, a put superseded a version that had arrived after its key was printed.

**Cause.** A read was recorded after its last byte. Until then, and for good if the command was killed, its keys counted as never read.

**Fix.** Every output has two steps. `Caller::begin_reads` precedes the first byte, and records only what narrows a basis: the reads of keys that
would be overwritten. `record_reads` follows the last byte, and alone may widen one. A command that ends anywhere between them is safe.

**Siblings.** A daemon recorded a command's export when it had sent it, although the command might not print it. It now passes the tokens in a header, and
the command records them. Two unfinished listings of nested prefixes counted as their union, and now as their intersection. A library handle's failed export counted as no read.

**Test.** `a_put_during_or_after_a_partly_printed_read_keeps_a_later_version`, `a_later_read_that_is_not_printed_whole_allows_no_overwrite`, `a_handle_keeps_a_version_that_follows_its_failed_export`.

**Cost.** The first `list` of a prefix commits twice, and its median went from 35 to 55 ms. A first `get` (38 and 35 ms), a repeated read (13 and 11 ms)
and a `put` (42 and 35 ms) are no slower (dev builds, a loaded machine, 40 alternating runs). A put during an output conflicts with a version that only this output has
shown, if an earlier command has shown an older one. To avoid that, the record would have to be atomic with each write to the pipe.
