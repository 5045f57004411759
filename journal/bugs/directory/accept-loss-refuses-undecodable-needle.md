# `accept-loss` refused a needle that neither site could decode

Status: fixed

- **Found by** a model testing recovery. It was a regression of [an earlier fix](accept-loss-ignores-decodable-needle.md).
- **Symptom:** a needle and the same offset of both parity fragments were corrupt in both sites. The command failed in each with "site X has a copy that may hold its missing needles", until a scrub.
- **Cause:** a failed decode marks no parity fragment as damaged, so the five kept fragments counted as a source.
- **Fix:** a needle does not count as decodable if any shard of that site omits it, because the job that built that shard has tried the stripe.
- **Test:** `TestDecodableNeedleBarsTheAcceptanceOfItsLoss`.
- **Cost:** if a fragment returns after that job, the command succeeds until the site's next search, within 30 s. That search still restores the needle, and ends the acceptance.
