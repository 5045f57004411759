# nginx repeated S3 writes that a gateway had already applied

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** when a gateway died between its commit and its response, a deleted key returned, a newer object was deleted, and the only `If-None-Match: *` writer got 412.
- **Cause:** `proxy_next_upstream` spares a sent request only if it is a POST or a PATCH, or if its body is being streamed. A body that arrives with its header is not streamed.
- **Fix:** a PUT or DELETE with a body below 100,000 bytes is buffered, and `error_page` repeats it only while `$upstream_bytes_sent` is 0. A longer body is always streamed, so nginx spares it. A chunked body of unknown length has one attempt.
- **Rejected:** the finder's `error_page` for every PUT. By our recollection of nginx's request-body code, a second `proxy_pass` sends only the part of a streamed body that was read so far; we did not stage that. A second hop through nginx as a POST would be exact, but needs a listener of its own. Repeating through `haystore_nearest_all` alone can draw the same stopped gateway each time, because `error_page` forgets the tried servers.
- **Cost:** a native DELETE whose gateway crashes gets 503 instead of a repeat. A chunked PUT of unknown length gets 503 if its gateway is down, for up to three requests in 10 s. Short writes are buffered in memory.
- **Test:** `TestBalancersRepeatNoWriteThatAGatewayReceived`, and `TestBalancersRepeatAnUnsentWriteWithItsWholeBody` for the repeats that remain.
