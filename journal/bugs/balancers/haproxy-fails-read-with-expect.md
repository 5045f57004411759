# HAProxy failed every read by ID that had `Expect: 100-continue`

Status: fixed

- **Found by:** a model testing the clients. The reads got 500 at once, or 503 after 8 s.
- **Cause:** HAProxy repeats each such read after the lookup of its holder. That probably fails after the gateway's interim `100 Continue`.
- **Fix:** HAProxy removes the header from reads by ID. An S3 request keeps it, since it may be signed.
- **Cost:** none.
- **Test:** `TestBalancersAnswerLikeAGateway`.
