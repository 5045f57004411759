# `erasure-status` said `erased` for a recovered object while its original was on disk.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** without any fault, the command exited with 0 while four nodes had the bytes. After a takedown of the new ID, another `recover --since` served the content again.
- **Cause:** nothing led from the new ID to the old one.
- **Fix:** a recovery commits [copy links](erased-despite-tus-chunks.md), with their known limit, to the original and to the original's own copies. A takedown also marks the linked copies. If it cannot list them, it deletes the object and says `pending`.
- **Test:** `TestErasureAndTakedownCoverTheOriginalsOfARecoveredObject`.
- **Cost:** a commit in both sites and a permanent record for each recovery, under cluster version 3. A takedown asks its own directory once for each volume, for at most 5 s in all.
