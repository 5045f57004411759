# Behind HAProxy, a refused upload consumed the next request

Status: fixed

- **Found by:** two models testing outside S3 clients.
- **Symptom:** after a refusal in place of `100 Continue`, the next request of the connection hung or got 400.
- **Cause:** HAProxy dropped the gateway's `Connection: close`, and discarded the next `Content-Length` bytes as the refused body.
- **Fix:** the frontend closes the connection after a status of 300 or above for a request with `Expect`.
- **Cost:** one new connection after each such error.
- **Test:** `TestHAProxyClosesTheConnectionAfterARefusalInPlaceOfContinue`.
