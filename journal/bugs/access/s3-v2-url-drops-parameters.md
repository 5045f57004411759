# A presigned ListParts URL reads the private object

Status: fixed

- **Found by:** a model testing tenants and access. In a URL with Signature Version 2, the holder changed `uploadId=` to `uploadId%3D`, and got the key's object. The same change removed a signed `response-content-disposition`.
- **Cause:** the signed text joins decoded names and values, so several queries have one signature, and GetObject ignores unknown parameters.
- **Fix:** such a URL may have only the parameters that the version signs, and no value may contain `&` followed by one of their names.
- **Test:** `TestV2ResourceHasOneReading`.
