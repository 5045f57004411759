# The chunks of a completed tus upload stayed live after the loss of its gateway's site

Status: fixed

- **Found by** the simulator, with the kind `substitute-site`: "deleted or expired object is not erased".
- **Cause:** the upload [completed without the directories](tus-completion-needs-directories.md), and its site was replaced 0.1 s later. The discards of the chunks were only in the gateway's orphan file, so the chunks stayed until their expiry.
- **Fix:** if the directories do not commit the discards, the gateway sends them to the other site's gateways before it answers, as it does for [a duplicate](substitution-keeps-duplicate.md).
- **Limit:** a chunk whose `PATCH` had an unknown outcome may be outside the chain. It is [discarded with the object](../../../docs/design/upload-outcomes.md#discards), or expires after 24 hours.
- **Cost:** such a completion takes one more round trip between the sites, at most 0.5 s.
- **Test:** `TestOtherSiteDiscardsTheChunksOfACompletionWithoutADirectory`.
