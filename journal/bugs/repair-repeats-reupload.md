# A repair uploaded and downloaded the household more than twice

**Found by** the simulator, in seeds 930015934, 930043005, 940060143, 940071099, 940074109, 940098314 and 950013199.

**Symptom.** A repair ended its sessions three times or more for one restore. The simulator's limit of 2 had been raised to 2 for
each store that reuploads.

**Cause.** A reupload stopped counting an actor's superseded writes at its first damaged one. Once the log had passed that write,
the next plan counted further and needed another reupload.

**Fix.** The first reupload counts through the actor's last write that is not damaged. The limit is 2 again. Stopping at the first
damaged write that no intact one follows was tried first, and left seed 940074109.

**Test.** `one_reupload_passes_the_superseded_writes_after_a_skipped_one`, and the seeds.

**Cost.** More damaged writes are skipped, so more return from another store under a new version.
