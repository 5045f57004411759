# A takedown of an S3 object without a key barred the recovery of the key's object

Status: fixed

- **Found by:** a model testing the storage core, from the code. A gateway and the directories were killed during repeated PUTs. After a takedown of the 19 objects without a key, `recover` refused 14 of the 96 keys' objects with "it was taken down".
- **Cause:** the table links a PUT to the object of equal content that it replaces, before it commits the write. A takedown marks every linked object, also if that write never took effect.
- **Fix:** a takedown by ID follows those links only if the upload was acknowledged: it has no discard mark, and is not recorded as unacknowledged. Beyond the volume's settled count, the writers are asked first. If one is gone or silent, the object is deleted, and its row stays `pending` until the record exists. A takedown by name follows all links, because the name proves the write.
- **What failed:** skipping every live object. A replaced one stays live for `garbage_delay`, so its content would have been recoverable after an ordinary takedown. Reading only the directory's record missed discarded objects and recent failures.
- **Cost:** one more call for an object with such a link, and calls to the site's writers in the seconds after its upload, which can delay its tombstone by 5 s during a fault. If a write of unknown outcome did take effect, a takedown of its ID leaves the replaced object recoverable; `erase` still covers that.
- **Test:** `TestTakedownOfAPossiblyUnboundObjectDoesNotMarkTheObjectOfItsKey`, `TestTakedownBeforeAnUploadsOutcomeIsRecordedDoesNotMarkTheObjectOfItsKey`.
