# A webhook target's second address was never tried

**Found by:** a model tester.

**Symptom:** While the first address of a target's name dropped packets, no request was sent, and the effect became
`not_run`.

**Cause:** The connector had no connect timeout, so the first address used the whole attempt.

**Fix:** It has the attempt's timeout, which `hyper-util` divides among the addresses of one family.

**Test:** `second_address_is_tried_while_the_first_drops_packets` failed without the timeout.

**Cost:** Each of n addresses has 1/n of the connect timeout, which is at most 10 s.
