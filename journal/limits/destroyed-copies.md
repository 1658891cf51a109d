# What no repair can return

**A write whose every copy is destroyed.** The device's later writes are uploaded without it once no device can deliver it. The only other
choice is to drop intact writes, which the repair promises not to do. The report names the lost write.

**The keys of an action whose content is destroyed, if a restore lost its commit too.** The content document and the lost log had the only
copies of the keys and values. The report names the document, or is incomplete if the list of documents is destroyed too.

**A commit that neither the guard nor any store shows.** Its submitter never received the reply, or has received 500 later decisions. The hold
does not end by itself, because the damaged store's report is incomplete. The operator's override waives the finality of that decision.
