# During a cut, HAProxy closed uploads' connections without a response

Status: fixed

**Found by** a model testing the balancers: 9 to 35% of uploads of 300 KB.

**Cause.** Inferred from the fix: the inner hop answered 503 and closed with the body unread, and the outer one then dropped the client.

**Fix.** The outer hop answers 503 itself while no gateway is ready.

**Test.** `TestHAProxyAnswersEveryUploadWhileNoGatewayIsReady`.

**Cost.** That 503 has no body.
