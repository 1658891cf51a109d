# `init --from` cannot know the ids that only a lost cluster and a lost directory had

If the old cluster does not answer the outdated directory, and every current copy of the directory is gone, the command has no
record of later ids, tokens or issuers. It takes no backup location, and a backup has no node ids. Skipping a range of ids
would not help: two successors of one directory would still share theirs. `docs/credentials.md` therefore requires a current copy.
