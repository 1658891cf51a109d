# Simulator seeds that fail

A change can shift a seed's random stream, so a pass proves no fix. The scripts are in `tests/known_bugs/scripts/simulator/`. The
[earlier seeds](../bugs/simulator-seeds-of-restores-and-damage.md) are fixed.

| Violation on 72a7d44 | Seed |
|---|---|
| A shard stays stalled beside a draining node, with every node up. It passes since 01fdd4cd, and remains a [lead](leads.md) | 994006787 |
