# A takedown skipped the rows of an S3 listing above its list's first ID

Status: fixed

- **Found by:** a model testing the clients, with rows from `aws s3 ls`, `rclone lsf` and a manifest of S3 Batch Operations.
- **Symptom:** `admin takedown` exited with 0, and the S3 objects were still served.
- **Cause:** a row above the first ID was a title unless it matched a pattern. [Two](takedown-list-skips-s3-names.md) [fixes](takedown-list-skips-paths-with-spaces.md) had widened that pattern, but any text can be a key.
- **Fix:** the `admin` commands for objects accept no title. A row is blank, a `#` comment, Excel's `sep=`, a header that names the ID column, or an entry. `get` and `delete`, which never act on S3 objects, keep titles and report each on standard error.
- **Cost:** for `admin`, a title needs `#`, and a header such as `photo_id` must become `id`.
- **Test:** `TestTakedownSkipsNoRowOfItsList`.
