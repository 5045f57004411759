# A key without the scope `sign` could publish a `private` object by a self-copy

Status: fixed

- **Found by:** a model testing object ACLs. No release has it.
- **Symptom:** in a `public-read` bucket, PutObjectAcl got 403, but a self-copy with `x-amz-acl: public-read` got 200 and opened the object.
- **Cause:** such a key's `public-read` is dropped where the bucket publishes the key anyway. That also dropped the object's `private`.
- **Fix:** the self-copy gets 403.
- **Cost:** none. The key can still read the object and write a public copy.
- **Test:** `TestS3API/object-acls`.
