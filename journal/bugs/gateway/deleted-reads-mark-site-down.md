# Three reads of a deleted object made the Go client avoid a healthy site.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** 182 of 200 later reads crossed the link.
- **Cause:** a holder's 404 counted as no answer, and the third attempt went to the other site.
- **Fix:** a location hint's failure counts against neither the site nor the attempts, and a configured gateway is asked next.
- **Test:** `TestFailedHintIsFollowedByTheNearestSite`.
- **Cost:** none.
