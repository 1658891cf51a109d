# Interfaces: one operation table, and thin layers over it

## Problem

The CLI, the daemon, MCP and the cloud service expose the same nouns. Four implementations would drift, and the OpenAPI document would be a fifth.

## Decisions

**One typed table** (`homestate-api`). Each operation is a request and a response type. The routes and the OpenAPI document are generated from it, and `get`, `list` and `changes` are written once over `ItemView`. The same test functions run against the daemon and the nodes. Routes are RPC-style because keys contain slashes and tokens are long.

**The change cursor is a prefix read token.** The alternative, a change table per store, costs a write per write and does not exist on a node. The cost: a page rescans the changes since the cursor, and intermediate values are skipped.

**A paged list carries the first page's knowledge, and only the last page has the token.** A token from the last page's snapshot would miss a write to an earlier page.

**`--exec` through a daemon runs in the caller.** Passing the command to the daemon would have made the HTTP token a shell. The effect stream replaced it, and also lets HTTP clients execute effects.

**MCP opens the store per call.** Holding it would lock out every other command for the agent's whole session. The cost is a `recall` of 12 to 17 ms, against 2.5 to 2.9 ms through a daemon. Reads are never cleared after a commit, because the second action of a plan would lose them. To keep the model's own write from making its read stale, adding that version to the token was rejected: a daemon's clients share one actor, so it would also cover another client's earlier writes. The session asks the change feed instead.

**A device's last sync is an item that the device writes**, from the daemon and the `sync` command, at most every 15 minutes. Writing it at the authority would add a read and a write to each reconnect. That alternative was not built.

## Python call overhead

Medians in us on one hot key of a 200,000-item store, three alternating runs, load average about 150:

| | get | list of 20 |
|---|---|---|
| UniFFI's generated Python | 57, 85, 57 | 197, 331, 201 |
| One C call that returns a pickle | 51, 39, 40 | 101, 69, 72 |

`put` was 821 to 1,523 before and 773 to 3,988 after: the disk sync hides any difference. The generated buffer also copies one byte per Python statement; it is replaced with `memmove`, and that change was not measured by itself.

Timing the wrapper and the bare foreign call in separate loops gave a negative overhead on the loaded machine. Alternating them call by call gave 1 to 2 us for `get` and 10 to 11 us for the list.

The pickle needed a hand-written encoder, an `unsafe` entry point and a raw device address. It was replaced by ordinary UniFFI methods that return MessagePack (`rmp-serde` and `msgpack`). Medians in us on one hot key of a 1,000-item store, dev profile, three runs that alternate call by call, load average about 230:

| | get | list of 20 |
|---|---|---|
| UniFFI's generated Python | 42, 35, 35 | 310, 289, 282 |
| MessagePack (`packed.rs`) | 40, 37, 34 | 141, 138, 131 |

The guess that `get` would gain too was wrong. The pickle was not measured again in this run; relative to the generated code it was faster still. PyO3 would be a second binding layer beside UniFFI, and was not built.

Later, against the pickle of 0.1.0 itself. Release builds, 20,000 items of 250 bytes, thread CPU time in us, the fastest call of
at least four alternating runs, load average about 65. Medians varied by a factor of two between runs.

| | get | list of 20 | of 1,000 | of 20,000 |
|---|---|---|---|---|
| 0.1.0 | 4 | 66 | 1,464 | 58,300 |
| `rmp-serde` of the UniFFI records | 17 | 82 | 2,210 | 70,200 |
| Returned without UniFFI's loop over the bytes of a `Vec<u8>` | 16 | 78 | 2,145 | 77,900 |
| Also encoded straight from the store's items, into one buffer | 16 | 75 | 1,819 | 62,600 |

The suspected cause, JSON as text, is not on this path. The byte loop led the profile at 6.5%, yet removing it gained
little: the copies of every value made the allocator return and fault its pages on each call. The 12 us that remain in `get`
are UniFFI's generated call. Callgrind could not be used: `rustix` crashes under it when it looks for the vDSO.

## JSON through MCP

The SDK parses a tool's arguments into `serde_json::Value`, which rounds numbers and fails on a lone surrogate before the request's id is known. `arbitrary_precision` would change every crate in the workspace and still reorder keys, so it was not tried. The transport removes the arguments as text before the SDK parses the message, and adds `structuredContent` as text afterwards.

A page's position stays in the server, because a model could edit a cursor that holds the last key, skip pages and still get the token of the whole prefix.

## Open

The goal for loopback HTTP is 200 us over the library. `get` measured +139 us in one run on the small store, +186 us in another, and +295 us on the large store. A list of 20 is at +554 to +978 us, including the client's parse into a generic JSON tree. All runs were on a loaded machine, and nothing was profiled.

## Wrong guess

The TLS configuration kept the provider's default key exchange on the assumption that it was X25519. A fleet profile showed P-384. The group is now named explicitly.
