# A store that is restored on a new machine leaves a forgotten effect pending

The remainder of [restored-store-leaves-effect-unclaimed](../bugs/restored-store-leaves-effect-unclaimed.md). The effect stays pending, and
its spend charged, until the expiry or `action cancel`.

A model tester showed the same for a device's only store that is restored without its guard, or after an earlier loss of one:
`has_had_copies` stays true once any new holder has written its store record.

A deleted original and an offline one leave the same log. The offline one has the entry and must run the effect, so ending it would break
that promise. Dropping the check of `has_had_copies` is therefore no fix.

**Not tried.** Letting the restored store claim the effect with content from the gate, which needs a change of the protocol.
