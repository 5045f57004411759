# Behind a balancer, the Go client kept reading from the other site

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** 40 s after a short outage of the nearest site, 30 of 30 reads went straight to the other.
- **Cause:** the balancers forwarded `Haystore-Routing` to the other site, whose gateways redirected the client to their own holders.
- **Fix:** both remove the header on that hop.
- **Cost:** such a read can take a second hop within the other site.
- **Test:** `TestBalancersAnswerLikeAGateway`.
