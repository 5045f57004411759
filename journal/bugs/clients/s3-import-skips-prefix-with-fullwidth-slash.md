# The import skipped a prefix with `／`, and exited with 0

Status: fixed

- **Found by:** a model testing [the raw encoding](s3-import-fails-on-quote-character.md), of which it was a regression.
- **Symptom:** for the prefix `写真／動画`, the script imported nothing.
- **Cause:** rclone decodes `／` in its arguments to `/`, and only its default encoding turns that back. The script took the empty listing for success.
- **Fix:** the script escapes `／` and `‛` in those arguments, and exits with 1 if the prefix has no keys.
- **Cost:** an empty prefix is an error. So is one with another character that rclone decodes, such as `␀`.
- **Test:** `TestS3ImportAccountsForEveryKey`.
