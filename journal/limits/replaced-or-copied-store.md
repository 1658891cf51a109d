# A repair cannot tell a replaced store from a copied one (K89)

A damaged store has lost its write D, which it had sent to the holder H, and keeps W, which depends on D. A new holder of H's device answers the
repair's request, and lacks D.

In one run a backup has replaced H. In the other the backup was restored on a second machine, and H is offline with D. The damaged store and the
cloud receive the same messages in both. Uploading W is the only way to progress in the first run, and shows W without D in the second, for any
timeout. So the application decides, with `accept_loss`. Test:
`known_issue_repair_waits_for_a_replaced_store_until_the_application_consents`.
