# `erased` ignored other attempts of a multipart upload

Status: fixed

**Found by** a model testing the name table.

**How it showed.** A multipart upload was aborted or abandoned, and repeated under the same key. After a takedown of the key, `erase --wait` exited with 0 while four nodes had the first attempt's parts.

**Cause.** [Links](s3-erased-despite-repeated-put.md) come from a replaced row, and a repeat with another upload ID replaces none.

**Fix.** The table's leader records the parts that an abort or a completion leaves unused: in the groups of their checksums, and in the *upload group* of their key.
It links a key's object to that group if the key has an open upload or has ever had unused parts, which a tombstone in the table shows. It also does so when an upload of an existing key begins.
The check of a linked object is `pending` while the key has an open upload, or such a part is not erased, and names them.
A takedown of a key also takes down the parts of its open uploads, prints their IDs, and aborts those uploads.

**What failed.** The checksums alone missed other part sizes, and an erasure by ID found no open upload.

**Rejected.** Waiting for every unused part would keep all erasures `pending` in a cluster with regular aborts. A direct link to the parts would let `erase` purge the trash of the object that an open upload later becomes.

**Cost.** Two records for each unused part, so an abort needs the directories. So does each later write of that key, and the start of an upload of an existing key: each adds a permanent link, and a round trip between the sites.
Every S3 write reads a tombstone and a prefix of the table. The check of a linked object scans its bucket's open uploads, and also waits for uploads of other content.
Only an object's first ID has the link. Uploads that earlier builds aborted, and those of an earlier bucket of the same name, are in no upload group.

**Tests.** `TestAbortedUploadIsFoundFromARepeatWithOtherPartSizes`, `TestErasureWaitsForTheOtherUploadsOfItsKey`, `TestOnlyAbortedAndUnusedPartsAreRecordedInTheirContentGroups` and `TestS3API/takedown-uploads`.
