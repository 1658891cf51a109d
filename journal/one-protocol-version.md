# One protocol version

**Problem.** Six known bugs existed only between releases, and six feature bits and two fallback writers served them.

**Decision.** A release speaks one version of each protocol, and the cluster restarts as a whole for an upgrade.

The error should name both versions, but TLS reports a failed ALPN negotiation with an alert that has no data.

| Option | Result |
|---|---|
| The server completes the handshake with any version, and then refuses | An older client takes that for a lost connection, and retries without a cause |
| The client connects again to probe for the version | The connector has one stream, and every dialer would need the retry |
| The client also offers the earlier versions, and closes if one is selected | Chosen. It adds 34 bytes to a sync `ClientHello`. The newer side names both versions, and the older one says to upgrade |

## Delegated rights stay a side channel

A model's rights travel as deletes of `\0delegation/` keys ahead of its writes, and as reads of reserved keys in an action. A field
in the batch was planned for format 3, and not built:

- It cannot be a header of the transaction. Elision and a peer's catch-up merge transactions, so each write needs its own rights.
- The reader of the present form must stay. Logs, backups and unsent writes contain it, and a restore checks old writes again.
- The declaring reads are part of an action's content hash, so a retry across the upgrade needs them to compute the same hash.

So a field adds a second encoding to the key column, the pending rows and six readers, and removes only the writer, of 14 lines.
