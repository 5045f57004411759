# `accept-loss` refuses a needle that neither site can decode

Status: open

- **Found by** a model testing recovery. It is a regression of [an earlier fix](accept-loss-ignores-decodable-needle.md).
- **Symptom:** a needle and the same offset of both parity fragments are corrupt in both sites. The command fails in each with "site X has a copy that may hold its missing needles", until a scrub. The message names `admin scrub`.
- **Cause:** a failed decode marks no parity fragment as damaged, so the five kept fragments count as a source.
- **What failed:** taking any shard that omits the needle as proof that the stripe cannot decode it. A job that ran while holders were down omits it too, so that [lost an object](accept-loss-removes-decodable-stripe.md). The fragments would now stay, but the alarm of a restorable needle would still end, and its search would slow to once an hour.
- **Left to try:** mark a parity fragment as damaged when a job finds a bad block in it, or record that a decode has failed although every holder answered.
- **Test:** `TestUndecodableNeedleDoesNotBarTheAcceptanceOfItsLoss` is expected to fail. It has the shard reports that the fault leaves today, so a fix that changes them must update it.
