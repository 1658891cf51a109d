# K82: peer discovery found no peer under `qemu-arm`

**Found by:** the port to ARM.

**Cause:** The emulator. A C program that sets the options of an mDNS socket succeeds natively. Under `qemu-arm` 7.2 exactly one
call fails: `IP_MULTICAST_IF`, with `ENOPROTOOPT`. `mdns-sd` sets that option before each IPv4 packet, and sends nothing if it fails.

**Fix:** None is needed. Discovery was not run on ARM hardware.
