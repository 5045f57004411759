# HAProxy closed the connections of refused uploads without a response

Status: narrowed

**Found by** a model testing the balancers: 9 to 35% of uploads of 300 KB during a cut.

**Cause.** The inner hop answers 503 and closes with the body unread. If the outer hop's next write fails before it has read that response, HAProxy 2.6.12 drops the client (termination state `SD`). The configuration of `4475eda`, with one hop, answered every such upload.

**Fix.** The outer hop answers 503 itself while no gateway is ready.

**Still open.** After all gateways of the nearest site die, their checks take some seconds to fail. In the 9 s after such a kill, 3 of 297 uploads of 300 KB and 97 of 226 of 4 MB had their connection closed instead of a 503. Nothing is stored, and a client can retry. These were tried:

| change | result |
|---|---|
| no `nolinger`, no `abortonclose`, or an empty `errorfile` in the inner hop | no improvement |
| TCP between the hops | 196 of 600 uploads of 4 MB without a response, against 519 |
| HTTP/2 between the hops | Every one got 503. But uploads with HTTP/1.0 got 400, and those in progress at a dark gateway lost their 503. |
| a single hop for 10 s after a write has reached no gateway | 1 of 383 uploads without a response, against 94 of 378. It was undone, because [uploads at a dark gateway then waited for up to an hour](haproxy-holds-tus-patch-at-dark-gateway.md). |
| the same with `shutdown-sessions` | A request that was still connecting when its gateway's check failed lost its 503. |

One hop would bring back [a worse bug](haproxy-aborts-backpressured-upload.md), or leave every upload at a dark gateway without a response.

**Test.** `TestHAProxyAnswersEveryUploadWhileNoGatewayIsReady`. `TestHAProxyRefusesUploadsBeforeItsChecksFail` shows what remains, and is expected to fail.

**Cost.** The outer hop's 503 has no body.

What remains gives only a retryable error.
