# `aws s3 cp` and `rclone --metadata` stored `private, no-cache` in their copies

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** no CDN cached a public clip of over 8 MiB that the AWS CLI had copied.
- **Cause:** those tools copy the headers of a signed read, and cannot tell the default `Cache-Control` from a stored one.
- **Fix:** for a read with an `Authorization` signature, the default ends with the directive `haystore-default`. A write does not store exactly that value.
- **Rejected:** sending no default. A CDN that signs its requests to the origin would then cache the object beyond its delete.
- **Not covered:** earlier copies keep the header, and so does a copy to another store.
- **Cost:** none.
- **Test:** `TestS3API`, in `checkS3PublicReads`.
