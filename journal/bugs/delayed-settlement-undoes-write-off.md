# A lost holder's delayed settlement undid its write-off

**Found by** a model developer, as a lead from the code.

**Symptom.** A paused node delivered the start of an old session after `budget write-off` had succeeded. The write-off was cancelled or
reverted, and the share stayed reserved in every period.

**Cause.** Any `Settle` counted as proof that its holder had returned.

**Fix.** The authority pings a holder with such a write-off, and evaluates its `Settle` and later requests after the pong, which fd4c218 sends too. A holder
whose write-off is charged gets no grant.

**Test.** `delayed_settlement_of_a_lost_holder_does_not_undo_its_write_off` failed before the fix.

**Cost.** One more round trip for a returning holder. Each `Settle` reads the ledgers once more. A delayed session with over 32 requests
or 256 KiB of them needed [another fix](long-delayed-session-undoes-write-off.md).

**Rejected.** Postponing only the `Settle`, after which the gate would refuse a held spend that needs the written-off money.
