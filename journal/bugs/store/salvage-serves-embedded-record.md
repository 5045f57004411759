# A store served uploaded content as another needle, from a file without a superblock

Status: fixed

- **Found by:** a model reading the code, and staged on a store with an in-memory disk.
- **Symptom:** a file lost its index file, its superblock and one needle's header. That needle's content had a record with the next needle's key, and the store returned it for that key. A gateway checks the ID's checksum only with the last chunk, so an earlier range had no protection.
- **Cause:** the salt was inferred from the records. One embedded record made it ambiguous, and two confirmed their own.
- **Fix:** an inferred salt is *proven* only by a damaged superblock, by a record that follows intact ones from the start of the file, or by more bytes than two needles hold. Without that proof, gateways get no needle that follows a bad one. Jobs have the directory's salt, and still copy the intact needles.
- **Wrong guess:** that an embedded record always follows a bad needle. A model testing the fix suspected one with its own needle's sequence. At a block boundary, the bytes before it passed for padding, and it was served. With an ambiguous salt, gateways now get only the record at the start of the file.
- **Cost:** such needles answer 503 until that repair, if every copy has such damage. With full disks, that lasts until the repair has space. An embedded record can still [hide the intact one](embedded-record-hides-intact-needle.md) in the index of such a file, which takes the loss of all other copies to matter.
- **Tests:** `TestSalvagedShardServesNoRecordFromUploadedContent`, `TestSalvagedShardServesNeedlesIfItsFirstRecordIsIntact`, `TestRecordAtABlockBoundaryMayBeEmbeddedInTheNeedleOfItsSequence`. On real processes, an intact needle after such damage was repaired and served. The wrong bytes were not staged there.
