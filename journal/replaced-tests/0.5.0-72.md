# Tests replaced for the erasure fixes

| Test | Change | Why |
|---|---|---|
| `peer_refuses_a_new_device_until_the_cloud_has_a_value_that_another_device_deleted` | The expected text of the refusal | It no longer advises a sync of the new device, which gave that device the value |
| The script `leads/peer-sends-deleted-value` | Expects the new text, and the same refusal after the guest's own sync with the cloud. The guest then succeeds after the hub's. It then shows no value, and its files are checked after `compact`, because the log brings it the put | It failed on 0.4.0, and required a success that cannot omit the value |
| `listing_is_newest_first_in_pages_and_filters` | Creates the scope by which it filters | An unknown scope is now an error, which `action_list_of_an_unreadable_scope_is_an_error` asserts |
| The script `sync/peer-erasure-leaves-concurrent-put-unflagged` | Its second put has `overwrite` | An anonymous put now needs that to replace its own value. The checks are the same |
| `merged_transactions_keep_each_writes_rights_and_the_value_that_the_model_replaced` | The watch enrolls before the laptop's last sync | Its own sync with the cloud no longer ends the refusal. The checks are the same |
