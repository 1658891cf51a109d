# What no program can know after a stop of all nodes

The nodes have the stored time S and the wall clocks of those that have started. The monotonic clock of a machine that has
rebooted says nothing. On one that has not, it is only a lower bound: a paused or saved virtual machine does not count.
A device's clock is not trusted, or one household could renew every budget. In each row the two runs give the nodes the same
inputs, so every program treats them alike.

| Clocks heard | One run | The other | Choice |
|---|---|---|---|
| A majority, all at S + D | The stop lasted D, and the other nodes are dead | It lasted a second, and these clocks are D ahead | Follow, up to 35 days. Otherwise every stop would need an operator, and a dead node would close the gate |
| Half or more, all at S | The stop lasted a second | It lasted D, and these clocks stood still | Open the gate. It closes again if the clocks step ahead within 10 minutes |
| Most at S + D, one at S | The stop lasted D, and one clock stood still | It lasted a second, and most clocks are D ahead | Wait. Following would renew budgets for good, and staying would send expired webhooks |

In the first two rows a budget can renew early or an expired webhook be sent, and both need most members' clocks to be
wrong. In the third, the wait ends with the correction or `cluster confirm-clock`.

Everything else leaves evidence, and is [handled](../bugs/slow-clocks-hide-a-downtime.md): a clock before S, more than 35
days after it, or too few clocks.
