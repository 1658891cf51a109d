# Where the time goes: a million devices

## Question

The only run of 300,000 devices was limited by its one machine ([light-devices.md](light-devices.md)). A million need about
45 cores for the servers, 35 for the runner, 85 GB of memory and 63 GB of disk, so only several machines can answer this:
**do a million devices return within two minutes, across three regions 30 to 80 ms apart, while one region is lost at the
peak and a surviving node then restarts?** The targets are no violation, no online gate wait over 2 s, and held decisions
within 3 s at p99. The machines' descriptor limit and the CPU cost of their network decide how many are needed.
