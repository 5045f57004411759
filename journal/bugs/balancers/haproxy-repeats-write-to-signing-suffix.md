# Both balancers took a write to some S3 keys for a signing request, and repeated it

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a PUT to a key that ends in `/signed-url` was executed twice through HAProxy. Through nginx, the key `../v1/upload-urls` got 413 above 64 KiB.
- **Cause:** HAProxy matched the end of the path for every method. nginx matched the normalized path, in a location that lacked the check for writes.
- **Fix:** both match the method and the whole path as sent. nginx routes every write before it selects a location.
- **Cost:** none.
- **Test:** `TestBalancersRepeatNoWriteThatAGatewayReceived`, `TestBalancersAnswerLikeAGateway`.
