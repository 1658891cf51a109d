# Members without a store

A sign-up service needed the admin token to invite a device, and a web application could act only as `cloud`. A JWT now acts as one member. The question was which principal that is.

| Principal | Consequence |
|---|---|
| The cloud's device id, with the member's name | Rejected. With the role `owner` it is the operator. Request ids need a prefix in every message, members overwrite each other unseen, and a restore checks their writes as the member `cloud` |
| A device id per member, with no record | Rejected. A restore cannot check its writes against a policy or a removal that it brings back |
| An ordinary device record | Rejected. Escrow splits, restore holds, `fresh_from` and approvals would all wait for a device that never connects |
| **A device id derived from the name, whose record `list_devices` omits** | Lookups by id find it, so the checks of a removal apply unchanged. Whatever enumerates devices does not |

No range of ids could be reserved, because 10 million devices already have random ones: a prefix of 24 bits would match one of them as often as not. So an id counts as a sign-in only
together with the name that it derives from. A removal of a device record is final, so the id ends in a generation, and a name that is invited again gets the next.

"Every device of the member is removed" was rejected as the test for a removed member. Somebody who has lost their only phone is exactly who signs in.

The watches for `contested` named only a request id, and now name the submitter too.

## Forwarded tokens

Until a token's first rotation, a leader accepts any token that another node forwards. A JWT or a provisioning token that the leader's map no longer accepted would thus have
become the service or the admin token. So the form of a token decides its kind before any lookup: a JWT has two dots, and a provisioning token a prefix.

## The JWKS

Each node fetches a URL itself. Storing the fetched keys in the cluster map would make a rotation depend on the metadata group. A token with an unknown key waits for the next
fetch, of which a node makes one a second at most. Refusing it during that second would let a stream of bad tokens fail the first good ones after a rotation.
