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

# One table of operations

`LocalBackend` moved into `homestate-api`, beside the request types. A crate of its own would keep the device library out of
the server's dependencies, but each operation would then have two modules. The server is in the same binary anyway.
