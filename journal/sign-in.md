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

## Credentials that outlived their purpose

| Case | Decision |
|---|---|
| A token without `iat`, after its member's name was removed and invited again | Refused. It cannot be told from the removed member's. An `iat` in the second of the removal is refused too. Other members' tokens still need none |
| `http-token`, which the assistant holds, removes a member | Refused for an owner: that also deletes the owner's private scopes, and no earlier release had the operation. Refused for anybody once the policy has an approval rule, because an approver without a device can deny nothing |
| `http-token` removes a device | 0.3.0 documented that, so it stays, unless the policy has an approval rule, which no household of 0.3.0 has |
| `PUT /cluster/auth` left `sign-in.json` outdated, and `--reset-credentials` then brought the replaced issuer back | The file has the map version of the setting's last command, and a later one in the survivor's map wins. Each backup refreshes the file |

My first version compared the versions of the whole maps. A shard restore itself raises that version before the comparison, so a
survivor that had missed the change would have counted as later.

One case remains: the setting changes through the API, no backup follows, and the only survivor misses it. With an archive the stored
setting is taken. Without one, nothing that survives has the change.
