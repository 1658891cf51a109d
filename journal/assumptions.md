# Assumptions about S3, SQLite, JWKS and MCP

A model read the code against the sources named here. Nothing ran against Amazon's own service.

## S3

Read against `object_store` 0.14.3 and copies of S3's list of error codes.

| Assumption | Verdict |
|---|---|
| A creation fails if the object exists | Holds. The library sends `If-None-Match: *`, retries a 409, and maps 412 and 304 to `AlreadyExists`. Taking a location probes for a store that ignores the header |
| A creation whose reply is lost may fail on its retry | Handled: `claim_object` compares the bytes |
| `If-Match` on a missing object is a conflict | Holds. The library maps that 404 to a failed precondition |
| A 400 for `If-Match` means that the store lacks it | **Wrong.** S3 also answers 400 with `RequestTimeout`, so one stalled upload ended the conditional writes of a stream's length. The refusal must now repeat, and the plain write succeed |
| Listings are ordered and support an offset | Not relied on. Results go into a sorted map, and the library filters for directory buckets, which lack `start-after` |
| A listing shows every completed write | Relied on by the register. The docs did not say so, and now do |
| A delete removes the bytes | **Not in a versioned bucket,** where pruned backups and erased values would stay. The docs now require no versioning. [A new location is probed](bugs/k35-versioned-bucket.md) |

## SQLite's WAL

Read against the format's description in the bundled `sqlite3.c`, version 3.55.0.

| Assumption | Verdict |
|---|---|
| The header's and a frame's layout, the chained checksum over 8 header bytes and the page, and the salts | Hold |
| A frame is valid only with the header's salt and an unbroken chain | Holds, as `is_recoverable` |
| Checksums have the machine's byte order | SQLite takes the order from the magic number. That differs only for a WAL from a machine of the other order, and every supported target is little-endian |
| A checkpoint that a reader blocks succeeds, with a busy count | Handled: `run_checkpoint` reads that column |

## JWKS

Read against `jsonwebtoken` 12.0.0.

| Assumption | Verdict |
|---|---|
| `exp` has no leeway and `nbf` 60 s | Holds. The library has one leeway, which `reject_tokens_expiring_in_less_than` cancels for `exp` |
| `iss` and `aud` are required, and `aud` may be a list | Holds |
| A token cannot choose its key's family, and an unknown `crit` is refused | Hold |
| A modulus with a leading zero byte, as some issuers publish, verifies | Holds with the `rust_crypto` provider, which parses it as an integer |
| A key that parses can verify | **Wrong** for P-521. `set-auth` accepted a set with only such keys, and every token then failed. They are now skipped |
| A key of an unknown type spoils no other | Holds. Each is parsed alone |

## MCP

Read against `rmcp` 3.18.0.

| Assumption | Verdict |
|---|---|
| One message per line, and nothing else on standard output | Holds |
| A tool's failure is a result with `isError`, and `structuredContent` repeats the text | Holds |
| A line that is not a request gets a null id | **Wrong** for a batch of one message, whose content was sent back as the id. Batches, which only revision 2025-03-26 has, now get an error that names them. They stay unsupported |
| Only tools that change no stored data have `readOnlyHint` | Holds |
