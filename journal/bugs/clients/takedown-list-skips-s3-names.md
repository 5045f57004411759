# A takedown skipped the S3 rows of its list, and exited with 0

Status: fixed

**Found by** a model testing adoption, with `s3://BUCKET/KEY` rows above a native ID. A model testing the clients showed the same with the public URL of an S3 object. The objects were still served.

**Cause.** Above the first ID, the list parser took every row that did not look like an ID for a title. `get`, `delete`, `erase` and `recover` share that parser.

**Fix.** A row that has a URL or a path but no ID is an error, wherever it is. The message says to pass `s3://BUCKET/KEY` as an argument. `s3://BUCKET/v1/objects/ID` is no longer read as that native ID.

**Not chosen.** Accepting keys in lists. A key may contain any separator, quote or trailing space, so `s3://clips/a,17` has two readings, and the wrong one takes down another object.

**Test.** `TestReadListNeverTakesAnObjectsAddressForATitle`.

**Cost.** A title with a URL or a path must become a `#` comment.
