# Writes that name no read

An HTTP `get` and then `put` erased a write that arrived between them, and an MCP model deleted a rule and then acted against it.

| Who is "another writer" in HTTP | Result |
|---|---|
| Anyone: refuse every replacement without a token | A client could not write its own key twice, nor retry without a `request_id` |
| Another client of the same daemon | Anonymous clients send identical requests, and recording authorship adds a write to every put |
| **Another device, or the cloud service** | Chosen. The version already has the device |

An MCP session knows its own writes, so there every value that it has not seen counts, also one from the same device. Eight of
the MCP tests replaced such a value in passing, and now pass `overwrite` or recall first.

On a device the check runs in the write's transaction, after the lookup of its `request_id`. The cloud and the MCP server
check a snapshot and take the write's causal context from the same one, so a later write becomes a conflict. That needs no new
request to the authority. `overwrite` is not in the content hash, so stored receipts still match.

A model may not change a required key that it added itself: "remember: no red-eye flights" is how most rules arrive.

## Clients of one daemon, and actions

The first rule refused an HTTP `put`, `delete` or `write` that would replace another device's version. Two losses remained:
a `put` command between an anonymous client's `get` and `put` on one daemon, and the writes of an HTTP action.

| Option for the clients of one daemon | Result |
|---|---|
| Remember each key's last anonymous read | Rejected: one client's read would change another's write |
| Store the writer with each version | Rejected: a further write for each put, and a refusal of every key of an earlier release |
| Remember the last 16,384 versions of commands, MCP and named callers in memory | Chosen. Forgetting one never causes a refusal |

Two anonymous clients stay one writer: "A reads, B puts, A puts" and "A reads, A puts, A puts" are the same requests.

An action is checked before its submission, unless it is a retry. A version that arrives between that check and the
choice of the write's basis is still superseded, as in 0.3.0. Only a token in `reads` excludes that.

Reports and imports were exempt at first: a refusal withholds an outcome and its refund, and a line has no field for a token. But both
erased unread values silently, and a refusal changes nothing and can be repeated with `overwrite`. An import is checked in its
transaction. A report is checked as an action is, unless it has a receipt.

MCP took an action for a retry, and skipped its checks, if a status request for its id succeeded. That request also
reads `DEVICE:ID` as the action `ID`, so a model could delete a rule under such an id. The ids must now be equal.

# One table of operations

`LocalBackend` moved into `homestate-api`, beside the request types. A crate of its own would keep the device library out of
the server's dependencies, but each operation would then have two modules. The server is in the same binary anyway.
