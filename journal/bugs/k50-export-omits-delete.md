# One export under S3 faults omitted a delete (K50)

- **Found by:** a model tester of 0.4.0, once. [Two causes that fit](export-trusts-deposed-leader.md) are fixed.
- **Not reproduced.** Six clusters of the real programs took 1,850 confirmed deletes of the service, while S3 failed 0 to 100% of the requests before or after
  applying them, and nodes were killed and paused. Of 360 exports at random times, 359 matched the confirmed puts and deletes within 100 ms, and one was refused.
