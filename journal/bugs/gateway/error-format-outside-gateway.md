# Errors of the operator endpoints lacked the documented format.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** no `request_id`, and a plain 500 for `GET /100%`. A process without a gateway answered 404 for a live object.
- **Cause:** the `net/http` handlers never saw a request ID, fasthttp's adaptor answers an unparsable target itself, and the object paths were unknown paths there.
- **Fix:** those handlers assign the ID, such a target gets 400, and the gateway's paths get 503 `no_gateway` on other listeners.
- **Test:** `TestInvalidRequestTargetIsAClientError`, `TestErrorsWithoutAGatewayHaveARequestIDAndDenyNoObject`.
- **Cost:** none.
