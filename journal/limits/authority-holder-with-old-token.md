# Who holds `authority.json` can use an old admin token on a node that missed its revocation

A node that is cut off observes the same whether its peers are lost for good or have revoked its token. So it must either refuse
the recovery commands in both cases, or accept them on a credential that cannot have changed. The authority key is that
credential. Its holder can already issue a certificate for any node, so the token gives that holder nothing more.
`restore --stalled-shards` depends on this when its survivor has missed a rotation.
