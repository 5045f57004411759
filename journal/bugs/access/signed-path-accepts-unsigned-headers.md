# A signed path stores headers that nobody signed

Status: fixed

- **Found by:** a model reviewing the journal. Through a path for 100 kB of JPEG, the holder stored 50 MB as gzip, named `setup.exe`.
- **Cause:** stored headers were added after signed paths, and the signature does not cover them.
- **Fix:** a signed path refuses `Content-Encoding` and `Content-Disposition`. It still takes metadata, which no reader acts on.
- **Cost:** an upload with either header needs a token, or S3.
- **Test:** `TestSignedPathRefusesUnsignedPresentationHeaders`.
