# After a cut, a site with slow clocks acknowledged objects that had already expired

Status: fixed

**Found by** a model testing the core. The site had restarted during the cut with clocks an hour behind, and 7 of 7 uploads from the first second got 404 for good.

**Cause.** Uploads resumed before a heartbeat brought the other site's time.

**Fix.** A gateway computes an expiry only once it has seen both sites' times agree. It waits up to 5 s for that.

**Test.** `TestUploadGetsNoExpiryFromTheTimeOfOneSite`.

**Cost.** That wait, once in a gateway's life, and 503 if the directories do not reach each other.
