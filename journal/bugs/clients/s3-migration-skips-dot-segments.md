# The documented migration skipped keys with a `.` or `..` segment, and its check passed

Status: fixed

- **Found by:** a model testing the clients, with keys such as `./2027/dog.jpg`.
- **Cause:** rclone's default encoding lists such a directory under a fullwidth dot, and finds nothing.
- **Fix:** both documented commands have `--s3-encoding Slash,InvalidUtf8`, and [later `Raw`](s3-import-fails-on-quote-character.md).
- **Not covered:** rclone drops or overwrites user metadata with a name that it reserves, such as `tier`. The page names them. The finder's script also stores `tier`, and still fails for that alone.
- **Cost:** none.
- **Test:** `TestS3API`, in its script for rclone.
