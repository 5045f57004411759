# One damaged header could hide the intact needles of a file without a superblock

Status: narrowed

**Found by** a property test, with a random seed.

**Cause.** Without a superblock and an index file, the salt is the one with which most bytes verify. A damaged header verifies with a salt of its own, so one large record outweighed several small ones.

**Fix.** A salt that two records share comes first. With only one intact record the two cases cannot be told apart, which failed 1 of about 45,000 random cases.

**Test.** `TestLargeRecordWithADamagedHeaderDoesNotDecideTheSalt`. `TestSingleIntactRecordDecidesTheSalt` is expected to fail, and the property test does not check the served needles in that case.

**What remains.** With no intact record, one whose only damage is in its header can verify. A salt field that survives in a damaged superblock could break the tie, and is not used.

**Cost.** None.
