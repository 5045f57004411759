# A hit of the nginx cache answered two kinds of requests unlike a gateway

Status: fixed

**Found by** a model testing the cache: a matching `If-None-Match` beside `If-Modified-Since` got 200 instead of 304, and several ranges got 206 instead of 200. The bytes were right.

**Cause.** nginx 1.22 requires both conditions for a 304, and objects have no `Last-Modified`. It serves multipart ranges by default.

**Fix.** A request with both conditions bypasses the cache, and `max_ranges` is 1.

**Test.** `TestCDNAnswersUnusualRequests`, on real processes.

**Cost.** Requests with both conditions reach a gateway.
