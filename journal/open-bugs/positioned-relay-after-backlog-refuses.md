# A peer with a large backlog refuses new devices once a relayed put has a position

No fix has been tried. This analysis is model-labelled. [Two](../bugs/relay-after-large-backlog-refuses.md)
[orders](../bugs/relay-before-catch-up-refuses.md) of the same events are fixed.

Once the put has a position, a catch-up must end with its relayed overwrite and with all that this may depend on. A relay lists no
dependencies, so that is every write that arrived earlier, and above 12 MiB they fit in no transaction. The same holds for a transaction from
a catch-up of fd4c218, which has no script. Nothing is lost, and the refusal ends when the store has reached the cloud.

A fix needs a relay that lists dependencies, which is a change of the protocol.
