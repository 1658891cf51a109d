# Discovery could not reach a peer that has only a link-local IPv6 address

- **Found by:** a model review of the code.
- **How it showed:** Two daemons with `--discover`, joined by a veth pair without other addresses, failed to connect with `Invalid argument`.
- **Cause:** The dialed address lacked its scope id.
- **Fix:** A link-local address has the index of the interface that received it.
- **Test:** `a_link_local_address_has_the_scope_id_of_its_interface` covers the new function. The two daemons failed before the fix, and synchronize with it.
- **Cost:** None.
