# K78: an export whose reader blocks stops `compact`, `verify` and repairs

**Found by:** reading. Those operations may replace the pages of the export's snapshot, so they wait for it.

**In a daemon the wait is bounded.** With 50 MiB free, so without a spool, a client stopped reading an export of 60 MB. `compact`
succeeded and the export failed, in a test of 66 s: the daemon closes a connection whose response is unread for 60 s, as
`docs/http-api.md` says. That timeout is `TCP_USER_TIMEOUT`, which is set only on Linux.

**In the library it has no fix.** The block is inside the application's own `Write`, on its own thread, which the library cannot
interrupt. An error of that writer, such as a timeout, ends the export. Reads and writes continue, and `export` documents the wait.
A command without a daemon has the store to itself.

**Failed attempt:** A timeout of 10 s that ran only while maintenance waited. Its test also passed without it, so it was removed.
