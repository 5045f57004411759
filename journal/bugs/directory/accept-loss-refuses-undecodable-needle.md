# `accept-loss` refused a needle that neither site can decode

Status: fixed

- **Found by** a model testing recovery. It is a regression of [an earlier fix](accept-loss-ignores-decodable-needle.md).
- **Symptom:** a needle and the same offset of both parity fragments are corrupt in both sites. The command fails in each with "site X has a copy that may hold its missing needles", until a scrub. The message names `admin scrub`.
- **Cause:** a failed decode marked no parity fragment as damaged, so the five kept fragments counted as a source.
- **What failed:** taking any shard that omits the needle as proof that the stripe cannot decode it. A job that ran while holders were down omits it too, so that [lost an object](accept-loss-removes-decodable-stripe.md). The fragments would now stay, but the alarm of a restorable needle would still end, and its search would slow to once an hour.
- **Fix:** a job or a search whose decode fails reports the needle to the parity holders. Each reads its blocks from the disk, and repairs them or marks its fragment as damaged, as a scrub would. The rules for acceptance and removal are unchanged, and a damaged fragment stays for the decode.
- **Cost:** a read of the needle's parity blocks for each failed decode.
- **Limit:** a decode can also be spoiled by corruption in a deleted needle of another data fragment, which no job reads. That still takes `admin scrub`, which the refusal names.
- **Test:** `TestFailedDecodeMarksCorruptParityAsDamaged`. It replaces an expected failure of the planner, whose shard reports the fault no longer leaves.
