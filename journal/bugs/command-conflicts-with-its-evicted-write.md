# A command conflicted with its own write after 65,536 others

**Found by** a model that read the code.

**Symptom.** Not run. A put would conflict with the commands' last write of its key, if the last read was older still.

**Cause.** `command-writes.sqlite` evicted its oldest range, and each request loaded all ranges of an actor.

**Fix.** No range is evicted. Adjacent ones merge, and a request looks up single versions by the primary key.

The ranges have since moved [into the store](power-loss-makes-command-conflict-with-itself.md).

**Test.** `no_number_of_later_writes_evicts_a_range`.

**Cost.** One row for each writing command, unless a daemon serves consecutive ones.
