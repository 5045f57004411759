# A substitute's gateways passed `/readyz` for 3 s before they reported the resync

Status: fixed

- **Found by** a model testing recovery.
- **Symptom:** `/readyz` answered 200 about a second after the switch, and 503 again 2 to 3 s later. Reads in that time succeeded.
- **Cause:** such a gateway withdraws only if most gateways of the other site say that they are healthy. Its first rounds got no such answer.
- **Fix:** for its first 6 s, a gateway of an incomplete substitute withdraws without that answer.
- **Test:** `TestNewGatewayOfAnIncompleteSubstituteAwaitsTheOtherSite`.
- **Cost:** if the other site is down too, such a gateway becomes ready up to 8 s later after a start.
