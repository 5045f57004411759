# Through nginx, an HTTP/1.0 upload without `Content-Length` got 201 for an empty object

Status: fixed

- **Found by** a model testing the gateway's fixes.
- **Symptom:** the object had none of the bytes, while [a gateway](../store/upload-without-length-stores-nothing.md) and HAProxy answered 400.
- **Cause:** nginx drops such a body, and forwards the request as HTTP/1.1.
- **Fix:** `deploy/nginx.conf` answers 400 to such an upload or tus `PATCH`. The first fix missed signed paths, as a second tester found.
- **Test:** `TestNginxRefusesAnHTTP10UploadWithoutALength`.
- **Cost:** that 400 has nginx's HTML body.
