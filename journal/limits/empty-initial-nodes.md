# Empty initial nodes that no added node reaches

A node with an empty disk knows only the initial nodes. If all of those are empty and no added node reaches them, their files and
packets are those of a new cluster, or of the first step of a whole restore. They must form a cluster in those cases, so they do in this one.
Only an operator's command at each creation would tell them apart, and no existing deployment sends one.

The two clusters refuse each other, so the added nodes keep their data. Empty the initial nodes again, and start them once the network is
intact. Script: `operator/cut-off-empty-nodes-form-cluster`.
