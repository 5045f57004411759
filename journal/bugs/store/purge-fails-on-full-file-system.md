# A purge in place failed on a file system without a free block.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** other data took the last block of every disk. The bytes outlasted `erase_deadline`, and `erasure-status` correctly said `pending`.
- **Cause:** the intent goes into a new index file, which takes up to 16 MiB. The store's reserve is only a number, which other programs ignore.
- **Fix:** from cluster version 5 on, each disk outside the flash tier preallocates the file `purge-reserve`. A purge that finds no space truncates it, runs again, and allocates it again.
- **What failed:** a reserve on flash disks too. It demoted images in `TestImagesOutlastClipsOnFlashAndSurviveARacksFlashDisks`, and a full flash disk moves its volumes away anyway.
- **Limit:** a program that keeps writing can take the blocks in that moment. A disk that was full before the upgrade gets no reserve, and one below 4 GiB gets less than the largest needle needs.
- **Test:** `TestPurgeNeedsNoFreeSpace`. Its first version refused every write outside the data file, which no atomic purge can pass. It now fills the file system.
- **Cost:** up to 32 MiB of each disk.
