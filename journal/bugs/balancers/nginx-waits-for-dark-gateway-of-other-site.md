# After a site's loss, nginx waited 30 s for one dark gateway of the other site

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** 1 or 2 of 12 image reads took 30 s.
- **Cause:** the locations for the other site inherited the read timeout of writes.
- **Fix:** images have their own locations, with 3 s.
- **Rejected:** 3 s for all reads, since `status` and other administrative reads can take longer.
- **Cost:** an image that the other site delays by over 3 s is requested from a second gateway there, and then fails.
- **Test:** `TestNginxLeavesADarkGatewayOfTheOtherSite`.
