# A hung disk made other nodes' reads of its store's healthy disks fail

Status: fixed

- **Found by** a model reading the store's code.
- **Symptom:** with 120 image reads pending on a hung disk, a read of the other disk waited and was refused. This was shown in a test of the store, not on processes.
- **Cause:** a read takes the memory for its reply before it waits for the disk, and all disks shared that memory.
- **Fix:** each disk has its own, with the same total. A read is charged to the disk whose shard of the volume is tried first.
- **Test:** `TestHungDiskHoldsNoReplyMemoryOfAnother`.
- **Cost:** a busy disk cannot use the reply memory of an idle one. With 8 disks and 1 GiB, 300 reads of ten hot clips caused 520 refusals by stores
  instead of 28, and took 6.0 s instead of 4.4 s, in one run each. No client got an error.
