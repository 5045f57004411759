# The nginx cache answered ranges and `If-Modified-Since` of an empty object with 200

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** on hits and misses, a range from offset 0 got 200 instead of 416, and `If-Modified-Since` got 200 instead of 304. That was 12 of 192 cases compared with a gateway.
- **Cause:** nginx takes such a range for the whole of an empty file, and an empty object has no `Last-Modified`.
- **Fix:** the ID shows the size, so those requests bypass the cache. All 192 cases agree.
- **Cost:** they reach a gateway.
- **Test:** a case of `TestCDNAnswersUnusualRequests`, on real processes.
