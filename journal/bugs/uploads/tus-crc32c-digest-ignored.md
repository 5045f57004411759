# Bytes that differed from their digest were acknowledged

Status: fixed

- **Found by** a model testing uploads. A tus `PATCH` with a wrong `crc32c` got 204, and an upload with a wrong digest trailer got 201 behind nginx.
- **Cause:** the `PATCH` looked for digests among the running hashes, and `crc32c` needs none. nginx forwards `Trailer` but drops the trailer, and a missing digest passed.
- **Fix:** a tus creation or `PATCH` with any digest gets 400, as does an upload whose announced trailer is missing.
- **Tests:** `TestTusRequestWithADigestIsRefused`, `TestUploadWithoutItsAnnouncedDigestTrailerIsRefused`.
- **Cost:** behind nginx a digest must be a header.
