# HAProxy waited 15 s for a dark gateway of the other site, and then failed the read

Status: fixed

- **Found by:** a model testing the balancers, with one gateway paused in each site.
- **Symptom:** in each of three rounds, 2 or 3 of 2,400 image reads got an error after 15.5 s.
- **Wrong guess:** that it was [the wait beyond the retry budget](haproxy-waits-11s-at-paused-gateway.md).
- **Cause:** the other site had one timeout for all reads, and none was repeated after it. [nginx had the same bug](nginx-waits-for-dark-gateway-of-other-site.md).
- **Fix:** an image moves to a second gateway there after 3 s. No read then failed, and the slowest took 3.5 s.
  An overloaded gateway holds its refusals for that long, so the timeout stays at 15 s while the images in progress exceed those of half a second by 100.
- **Cost:** below that limit, an image that two gateways of the other site each delay by over 3 s gets 503. Above it, a read at a dark gateway still waits 15 s.
- **Test:** `TestHAProxyLeavesADarkGatewayOfTheOtherSiteUnlessThatIsOverloaded`.
