# What no repair can return

**A write whose every copy is destroyed.** The device's later writes are uploaded without it once no device can deliver it. The only other
choice is to drop intact writes, which the repair promises not to do. The report names the lost write.

**The keys of an action whose content is destroyed, if a restore lost its commit too.** The content document and the lost log had the only
copies of the keys and values. The report names the document, or is incomplete if the list of documents is destroyed too.

**A commit that neither the guard nor any store shows.** Its submitter never received the reply, or has received 500 later decisions. The hold
does not end by itself, because the damaged store's report is incomplete. The operator's override waives the finality of that decision.

**The caller of an action whose local record is destroyed.** The gate may still hold and commit it, and the report names the record. Until a
resubmission the store cannot tell whose action it was. The caller's next action therefore conflicts with its write, because superseding
that could overwrite another caller's. A second copy would take one more write of the log for each gated action with writes.
