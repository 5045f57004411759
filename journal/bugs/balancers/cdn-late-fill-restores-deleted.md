# A slow fill put a deleted object back into the nginx cache for 24 hours.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a response stalled for 48 s, across both purges, and was then served as a hit.
- **Cause:** a purge and a fill wrote the same cache entry, and the last one won.
- **Fix:** a purge also records the ID in a cache zone of its own, which every read checks first. Such a read goes to the gateway.
  Answering 404 from the record hid live objects that were purged by mistake.
- **Test:** `TestCDNServesNoDeletedOrExpiredObject`, `TestCDNServesLiveObjects`.
- **Cost:** one more lookup in nginx's memory for each read, and a zone of 256 MB. A purged ID is not cached for 8 days. [Plain files have replaced that zone](cdn-restart-serves-purged.md).
