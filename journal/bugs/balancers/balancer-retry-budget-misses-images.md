# The balancers' retry budget never applies to images

Status: open

- **Found by:** a model testing the clients.
- **Symptom:** with the nearest site's gateways at `max_connections`, 1,500 of 1,500 image reads went to the other site.
- **Cause:** a gateway refuses after a wait of 1 s. The balancers give up on an image after 0.5 s, and repeat timeouts without a budget.
- **Fix:** none was built. Charging timeouts to the budget would refuse most reads when the nearest site goes dark. The gateway has to refuse sooner, for example by a timeout that the balancer sends.
- **Test:** `TestNginxLimitsTheRetriesOfImagesInAnOverload` is expected to fail.
