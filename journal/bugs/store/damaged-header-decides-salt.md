# One damaged header could hide the intact needles of a file without a superblock

Status: fixed

**Found by** a property test, with a random seed.

**Cause.** Without a superblock and an index file, the salt is the one with which most bytes verify. A damaged header verifies with a salt of its own, so one large record outweighed several small ones.

**Fix.** A salt comes first if a second record shares it, or if the damaged superblock or its copy in the index file has it in its field or would verify with it.

If no salt is confirmed and several verify, no rule can choose: the same bytes result from salt A and damage to the second header's checksum, and from salt B and damage to the first.
The mount then chooses none. It indexes each record whose content verifies, since those checksums cover the key and use no salt, and reports the salt as unknown.
Jobs check each header with the directory's salt, so they copy only the intact record. Gateways get the content without its header.

**Wrong guess.** That the store needs a second scan with the directory's salt.

**Tests.** `TestLargeRecordWithADamagedHeaderDoesNotDecideTheSalt`, `TestDamagedSuperblockConfirmsTheSaltOfASingleIntactRecord`, `TestIntactNeedleBesideADamagedHeaderIsReadable`, `TestShardWithAnAmbiguousSaltReportsNoSalt`.
The property test now requires every intact needle in all cases. On real processes, with such a file as the last copy, the intact object answered 503 before the fix, and is repaired into both sites after it.

**Cost.** Such a file cannot prove the salt of an unknown volume, so it alone is not adopted. `MayHold` is true for all its needles (`TestShardWithAnAmbiguousSaltMayHoldItsIntactNeedle`).
