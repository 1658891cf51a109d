# When `spent` exceeds a budget's limit

The store promises what it authorizes. These (K45, X-18, X-19) authorize nothing above the limit in force.

- **An overcharge.** The executor reports that the other party took more than the declared amount. The money is gone before the store learns
  of it. Refusing the report would leave `spent` too low and authorize more.
- **A lowered limit, or a revoked share.** A device that is offline cannot learn of either, and it must spend its share (P6). The share stays
  reserved until its release, and `exposure` shows the excess.
- **A late spend of a written-off share.** `budget write-off` is an owner's explicit statement that the holder will not spend again. Without
  it, the share stays reserved in every period.
- **Top-ups.** Each offline spend comes from a share that was escrowed before it, and the shares never total more than `escrow`. A top-up is
  a new grant to a connected device, within the limit.
