# Erasure

**No tombstones.** A tombstone would keep the key. The authority retires the versions and raises a *horizon*; a replica behind
it gets a staged catch-up of the live writes, as one behind a compaction does. So devices, peers and leaves needed no new message,
and a household without a horizon pays one lookup per download.

**A record stands for the tombstones.** It has the prefix's length and salted hash. It makes older tokens stale, flags the
puts that had not seen it, and lets an export of an earlier time omit the keys. A restore needs no replay by prefix, which could
erase later puts: the reports show exactly which versions were retired.

**The response waits for the archive,** and an erasure is refused during a restore hold. The model in which either rule is absent
brings erased values back.

**A job blocks the household.** Its rounds evaluate no message and send no log, so a large erasure is atomic for devices, and
a new leader continues it from the log. A request has an id, so a late copy erases nothing.

**A private item, not the record, shows that a request is complete.** In seeds 2440001926 and 2440003538 (`--add-kinds
leaves,family,scopes,erasure,ledger`) a restore lost an erasure that had not returned. A damaged store reported its record, and had lost the
retirement of a value. The repeated request found the record and succeeded, and the value stayed on every replica. No report can
bring a private item, so such a request now runs its job again. That second run also removes the puts that arrived after the first.
Running the job for every repetition would remove concurrent puts without any restore, because each request is repeated until it succeeds.
The same holds for `member remove`.

**The record says which writes its log had.** Without a repeated request the value of those seeds stayed, because a report cannot
run the job. The record now has the log's last 64 epochs, which identify the positions that a restored log shares, and the last versions
of the 256 actors that wrote last, which identify the lost writes. Each merge and each upload retires what they cover, and no store copies it.

| Rejected | Why |
|---|---|
| The whole actor table | Each process is an actor, so a record could have 1 MB, and a leaf keeps every record |
| The actors of the retired versions | It misses an overwritten value whose successor the restore has lost too |
| Every position through the reporter's fork | After a second restore that includes puts which followed the erasure |
| Running the job again from the hash | It would remove the later puts |

The record also has the actors under its prefix, and a job clears the action records by its hash:
see [the bug](bugs/reported-erasure-misses-writes-and-names.md), which lists what remains.

**A concurrent put survives.** The alternative loses a write that its author saved without knowing of the erasure. In a deleted
scope it has nowhere to stay, so the cloud retires it and notes its sequence, and its device keeps a decoded copy.

A reported put is flagged unless its lost log had every erasure of its key. Checking only the last one missed an erasure of the restored
log that preceded the report (seed 2630000490 with `--all-features`). An erasure that only a repair has downloaded is not the lost log's
(seed 2640000849). The merge checks that, because the store's former knowledge follows its lost writes in the upload.

**The device runs `VACUUM`.** `secure_delete` zeroes a deleted row, but not the copies that rebalancing leaves in unused parts
of other pages. The index is repacked too, because a block's bound may be a removed key.

**A model may not erase by default.** `forget` needs a recall of the key and can be undone from the archive. An erasure has
neither property, so the tool exists only with `--allow-erase`, and none deletes a scope or a member.

**The simulator's removed devices ignore `EraseStore`,** so that they keep relaying as an earlier release does. It checks the
message's conditions against the archive, and its effect on a copy of the store.

**The search for erased bytes had false findings.** In seed 2600010238 (`--add-kinds leaves,family,scopes,erasure,ledger`, at 1a6e2cde) the raw
literals of a zstd frame with other values spelled an erased one. The search now takes a whole frame's content in place of its bytes. Seed 303
(`--add-kinds erasure`, at b7a37cad) had the same message and was never traced.

**A hold that precedes the check of the reads checks for erasures.** A scheduled action that arrived after the erasure kept the key in the log
until its time, and in its record for good if it expired or was cancelled.

**Open: an `unknown` effect of a deleted scope stays charged.** Refusing the deletion would miss an effect that is running or not yet uploaded, and
would block `member remove`. Listing such actions under their stored ids would show a private scope's actions outside its audience.

**Size.** With 150,000 erased keys beside 68 MB of other values, `erase --wait` took 3.0 s and another device's sync 1.5 s
(test profile, three local nodes, a loaded machine, one run).
