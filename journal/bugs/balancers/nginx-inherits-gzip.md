# nginx compressed HTML objects, and rclone then wrote unreadable copies

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** reads of `text/html` had `Content-Encoding: gzip`, no length and a weak ETag. `rclone sync --metadata` stored the plain bytes with that encoding, and exited with 0.
- **Cause:** both nginx files are included in an `http` block, and Debian's has `gzip on`. The tests' block had not.
- **Fix:** both files set `gzip off`, and the tests' block has `gzip on`.
- **Cost:** none.
- **Test:** `TestNginxCompressesNoObject`.
