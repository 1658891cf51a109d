# A household's week of live writes

Most of a fleet's cost is small live writes: 10,500 per household and week, each pushed to four devices. With 2 million households
on 84 nodes, a node applies 1,240 entries a second, and one of its 71,000 households is written every 58 s. The gate's cycles
start only at 2,500 a second, so each entry had its own WAL sync and packets on three nodes, and nearly its own file append.
The targets are 6 CPU seconds and 150 MB written per household week, over three replicas.
