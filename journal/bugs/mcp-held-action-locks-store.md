# An offline MCP submission failed every other command for 15 s

**Found by** a model tester of the clients.

**Symptom.** With the cloud down and no daemon, `put` and `get` found the store locked.

**Cause.** A tool call keeps the store open while it waits for a connection.

**Fix.** A process that waits for the store holds a shared lock on its directory. A session's request that has no connection checks that lock every
0.5 s, and then ends. A submission is repeated offline, and so returns its status. Without a waiting process, the call waits as before.

**Siblings.** Every tool that needs the cloud. A call still keeps the store while it is connected, or while its effect runs.

**Test.** `a_call_that_waits_for_a_connection_releases_the_store_to_a_command`.
