# A takedown of an S3 object without a key bars the recovery of the key's object

Status: narrowed

- **Found by:** a model testing the storage core, from the code. A gateway and the directories were killed during repeated PUTs. After a takedown of the 19 objects without a key, `recover` refused 14 of the 96 keys' objects with "it was taken down".
- **Cause:** the table links a PUT to the object of equal content that it replaces, before it commits the write. A takedown marks every linked object, also if that write never took effect.
- **Fix:** a takedown by ID skips those links if the directory has recorded the upload's outcome as unknown. A takedown by name follows them all, because the name proves the write.
- **What remains:** the mark is still set if the takedown precedes that record, or names an object that its gateway has discarded. Only an object of the same key and content is affected, and it stays readable.
- **What failed:** skipping every live object. A replaced one stays live for `garbage_delay`, so its content would have been recoverable after an ordinary takedown.
- **Cost:** one more call for an object with such a link. If a write of unknown outcome did take effect, a takedown of its ID leaves the replaced object recoverable; `erase` still covers that.
- **Test:** `TestTakedownOfAPossiblyUnboundObjectDoesNotMarkTheObjectOfItsKey`; `TestTakedownBeforeAnUploadsOutcomeIsRecordedDoesNotMarkTheObjectOfItsKey` is expected to fail.
