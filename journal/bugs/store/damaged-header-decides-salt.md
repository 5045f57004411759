# One damaged header could hide the intact needles of a file without a superblock

Status: narrowed

**Found by** a property test, with a random seed.

**Cause.** Without a superblock and an index file, the salt is the one with which most bytes verify. A damaged header verifies with a salt of its own, so one large record outweighed several small ones.

**Fix.** A salt comes first if a second record shares it, or if the damaged superblock or its copy in the index file has it in its field or would verify with it.

**Tests.** `TestLargeRecordWithADamagedHeaderDoesNotDecideTheSalt`, `TestDamagedSuperblockConfirmsTheSaltOfASingleIntactRecord`. `TestRecordWithAnAmbiguousSaltIsNotServed` asserts what remains.
The property test does not check the served needles in the remaining case.

**What remains.** The file has a record whose only damage is in its header, and either no intact record, or one and no trace of the salt. Every header verifies with exactly one salt, and the content's
checksums use none. So the same bytes result from salt A and damage to the second header's checksum, and from salt B and damage to the first. No rule can choose from the file alone.
The store then indexes the larger record. Gateways verify its content, jobs verify its header with the directory's salt, and the shard counts as damaged and is replaced.

**Cost.** None.

While two salts are equally credible, `MayHold` is true for every needle, so the file is kept until other shards have them all (`TestShardWithAnAmbiguousSaltMayHoldItsIntactNeedle`).
A read of the intact needle from that shard still gives an error. A second scan with the directory's salt would end that, and has not been tried. `TestIntactNeedleBesideADamagedHeaderIsReadable` is expected to fail.
