# A copy of an S3 key to itself brought the deleted key back

Status: fixed

**Found by** a model testing the public interfaces.

**How it showed.** A key without the scope `delete` copied an object to itself while its owner deleted it. Both got success, and the object was served again.

**Cause.** The copy was conditional on its source only if it had no other condition. Such a key always has "if absent", which the delete made true.

**Fix.** A copy to itself always requires the source's ETag, and its first ID if it keeps the source's metadata. It is refused at once if its own condition contradicts the source.

**Cost.** A copy that keeps the metadata gets 409 after a concurrent overwrite with equal content too.

**Test.** `TestSelfCopyAlwaysRequiresItsSource`.
