# Private scopes

## The problem

Every device held every item in plaintext, so one spouse read the other's `private/gift`. Leaving keys out of a replica is no
answer for privacy: a restore needs every full replica to report what the cloud lost, and peers relay each other's writes.

## The design

A scope is a key prefix in the one log, and a private one is encrypted at the interfaces. Sync, the gate, compaction and
restores see only the *stored form*, and gained no case. The authority gained two requests and one check of the audience.

| Question | Options | Choice |
|---|---|---|
| The reserved prefix | A printable one could collide with stored keys, and needs a migration. A system key (`\0`) is exempt from conflict markers, quotas and tombstone horizons | U+0001. Releases 0.1.0 to 0.3.0 all reject control characters in keys and names, so nothing collides |
| The empty prefix | All user keys, filtered at the interfaces; or the default scope only | The default scope, because a token of `""` must not become stale by a private write. Six internal scans needed `SelectorSet::for_user_keys` or a second read |
| Where an action's scope is stored | A field in the submission, the record, the summary and the guard; or in the request id | In the request id. No stored format changed, and each of those structures has the id. The cost is a lookup for each readable scope |
| Who draws the key | The creating device, or the node | The node. The creator may be outside the audience, and would have seen the key |
| How a device gets it | In `Welcome`, or by a request | A request, sent only when a record lacks its key, so a household without scopes sends no further byte |
| The key and the record | One step; or the record once the key is archived | Two steps of one repeated request. No device can report a key to a restored cloud |
| Two scopes with one name, after a restore | The older keeps the name; or neither | Neither. A write would otherwise go to another audience without notice |
| Effect handlers | Decode at each of the handler's call sites; or wrap it | One wrapper, with the keys in memory, because those calls run inside a store transaction |

## Wrong guesses, and what remains

- The key's item first had only the key. After a restore that lost the record, any member could have created a scope with that id
  and another audience, and received the key. The item has the audience too.
- A write's receipt hashes its content. Over plaintext that would confirm a guessed value, so it covers the stored form, and the
  nonce derives from the request id.
- A report names its action before the sync that may deliver it. Resolving the name again afterwards would have stored a
  plaintext result in a private action, so the report then fails, and its repetition succeeds.
- `changed_keys` first had plaintext keys without their scopes. An MCP server with `--scopes` then showed its model the keys of
  other scopes, through the status of a default-scope action, and their request ids in `detail`. A status now has
  `changed_key_scopes`, and its `detail` decodes only the action's own scope.
- "No device can report a key" was accepted as a limit of a restore without the archive. The ciphertext came back, and no new
  device could read it. Devices now return their keys once after each restore (the other option, in each session, costs a request
  for each reconnect). The key travels with the record that it came with, so a record with another audience cannot get it.
- An export of all scopes in one file was rejected: an import that ignores the scope would publish private items. The operator's
  export keeps a private scope's stored form, which only `import --scope` on a device of the audience accepts.
- A damaged store of a removed device could not export a scope, because its records were in the log that it cannot download.
  They are now salvaged like the items.
- One message joined request ids with `{}`, which the decoder of messages does not match. Quote stored names with `{:?}`.
- Private items are not in the checker's history. The simulator checks agreement, saved puts and repeated effects by itself.
- A page of a private listing decrypts every key under its prefix: stored order is not key order. An export sorts once.
- The cost to a household without scopes is one cached listing for each action and each step of a session. It was not timed.
