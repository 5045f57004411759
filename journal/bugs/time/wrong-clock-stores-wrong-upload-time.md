# A gateway with a wrong clock gave its objects a wrong upload time for good

Status: fixed

**Found by** a model testing a gateway whose clock was a day ahead. Conditions on `Last-Modified` then failed.

**Cause.** The needle and the S3 row took the gateway's wall time.

**Fix.** They take the site's time if that differs.

**Cost.** None.

**Test.** `TestGatewayWithAWrongClockStoresTheSiteTime`.
