# Two gateways redirected a direct read to each other

Status: fixed

**Found by** a model that checked a record of requests, with five redirects in a row. Staged by following `Location` during drains: 15 of 19,493 reads were redirected two to seven times.

**Cause.** After a volume has moved, its new holder may still have the old map. It then names the former holder, which names the new one. Only the Go client bounded its redirects.

**Fix.** `Location` has the parameter `redirected=1`, and any gateway serves such a read itself. None of 22,769 reads was then redirected twice.

**Cost.** A read whose redirect is stale is proxied.

**Test.** `TestRedirectedReadIsNotRedirectedAgain`.
