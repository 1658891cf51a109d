# A replaced cluster serves while the location of the restore is silent

The script is `backup/silent-second-location-repeats-webhook`.

A cluster is down during a restore from its second location, and that location does not answer in the first 10 s after its start.
If the archive was unreachable during the restore, the cluster then has the same inputs as one whose second location has an
outage, or is lost for good. That one must serve, because a second location is only a copy. So any timeout has a slower answer that
comes too late, and without one each further location would be a single point of failure.

A restore that reaches the archive leaves a record there, which [fences the cluster](../bugs/unreadable-second-location-does-not-fence.md).
