# The round trips of a small reconnect

`scripts/measure-round-trips.py` delays real packets by 400 ms in a TUN device, and times commands until they print. Medians of three, in round trips:

| | 0aa1bec9 | A small backlog precedes `Welcome` | Also no last ping | Also TCP Fast Open |
|---|---|---|---|---|
| Nothing to send, or one write | 3.2 | 3.1 | 3.1 | 2.1 |
| Writes of three processes and a held action | 5.3 | 4.2 | 3.1 | 2.1 |
| `action submit` | 4.2 | 4.2 | 3.1 | 2.1 |

**Wrong guess:** that the worst case was four. Each process is an actor, so a command-line user always paid for `Welcome`, and a sync
confirmed each decision with a further ping, although the first had followed the request.

## Options for the handshake

| Option | Round trips to a decision | Verdict |
|---|---|---|
| **TCP Fast Open** | 2 with a cookie, otherwise 3 | Chosen. The SYN carries only the `ClientHello`, so a replay costs a handshake and no request can be replayed. It keeps forward secrecy and needs no ticket |
| TLS 0-RTT with requests as early data | 2 | Rejected. A request can be replayed to a restored cloud, and a permit or a session's presence needs a live device. rustls cannot store a client's ticket, and accepts early data only with a session store on the server |
| TLS 0-RTT with only `Hello` and uploads | 3 | Requests still wait for the client's `Finished` |
| Fast Open without cookies | 2 | Rejected. A spoofed SYN would cost a signature and be answered with a certificate |
| QUIC | 2 on any address | Not built. It is a second transport, with an estimated 0.5 to 1.5 ms of CPU time per heavy reconnect |

## What stands in the way

- A cookie is bound to the device's public address and lives in its kernel. So the first connection from a new network or after a reboot takes three.
  How often that is was not measured.
- Linux disables Fast Open for servers by default, and a load balancer that ends TCP must support it too.
- Only Linux and Android devices use it. Apple's systems need `connectx`.
- An action that expires within a day, or that is from an earlier boot, first reads the authority's clock, which is one more.
- The `ClientHello` is built before the dial, so a failed dial uses up the session ticket.

The fleet runner's links do not emulate it.
