# An HTTP/1.0 upload without `Content-Length` got 201 for an empty object

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** the bytes after the header were dropped, and the response had the ID of an object of size 0.
- **Cause:** a request without a length has no body, and HTTP/1.0 has no chunks with which a client could stream one.
- **Fix:** such an upload or tus `PATCH` gets 400 `malformed_request`. Other HTTP/1.0 requests need no length.
- **Test:** `TestHTTP10UploadNeedsALength`.
- **Cost:** an empty HTTP/1.0 upload needs `Content-Length: 0`.
