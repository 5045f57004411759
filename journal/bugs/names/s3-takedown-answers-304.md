# A taken-down S3 key answered 304, so caches kept it

Status: fixed

**Found by** a model reviewing the S3 API.

**How it showed.** While a takedown was pending during a cut, a plain GET gave `NoSuchKey`, but a revalidation got 304 and a HEAD 200.

**Cause.** 304, 412, 416 and HEAD were answered from the row. Only a download saw the tombstone.

**Fix.** Each of those answers probes the object first. [Listings](listing-shows-taken-down-key.md) ask the directory instead.

**Cost.** A HEAD or a revalidation needs one call to a holder, and gets 503 if no holder in either site answers.

**Test.** `takedown` of `TestS3API`.
