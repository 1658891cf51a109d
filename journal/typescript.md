# The TypeScript package

## Problem

Most assistants are written in TypeScript, and had only raw HTTP.

## Options

Only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| The addon | napi-rs over the table of operations, which passes JSON | A UniFFI generator for Node.js: the UniFFI calls block, which would stop the event loop, and its records would be a second set of types beside those of HTTP |
| What a write without a token supersedes | As an anonymous HTTP client: another writer's version is refused | The handle's last read, as in Python. Concurrent tasks share one handle, so one task's read would let another overwrite |
| Effects | The effect stream, for the embedded device and the daemon alike | A thread-safe callback, with a second implementation of routing and permits |
| Types | Generated at each build from the addon's OpenAPI documents | Committed types, which go stale |

The cost of the first choice is that React Native and browsers get only the HTTP client.
