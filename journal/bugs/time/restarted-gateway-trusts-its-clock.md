# A restarted gateway signed and verified URLs by its own wrong clock

Status: fixed

**Found by** the simulator's `expiry-clock-step`, in 2 of 24 seeds: a gateway that had just restarted signed a URL with a wrong expiry. It would also have accepted expired URLs. It was not staged on real processes.

**Cause.** [The check of the clock](wrong-clock-accepts-expired-urls.md) applied only once the gateway had a site's time.

**Fix.** Without that time, signed URLs get 503 `clock_unconfirmed`. So that a restart fails no request, `/startupz` and `/readyz` wait for it until 2 s after the first such check.
Without that wait, the first signed read got 503 after 5 of 10 real restarts.

**Test.** `TestSignedURLsAreRetryableUntilTheGatewayHasTheSiteTime`.

**Cost.** A gateway that starts while neither directory has a time is ready after 2 s, and serves no signed URL until one has.
