# A drill is refused if its copy has the path of the second location

The script is `backup/drill-at-same-path-is-refused`. A model tester of backups found it.

The copy has the original's name and bytes. The running cluster answers a ping at its archive, and none at the copy. A restore from the
original sees the same while the cluster has lost its mount of that location, and must be refused, because both clusters would send
webhooks. So no input tells the two apart. A copy at another path is accepted.
