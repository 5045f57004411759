# A leader whose clock was ahead ended reservations early

Status: fixed

**Found by** a model reading the core. On real processes, a step of the leader's clock by an hour made `safe-to-restart` approve the other holder of a reserved node's volumes.

**Cause.** The end of a reservation was set and compared by the leader's wall clock.

**Fix.** Both go by the site's time, which members inherit from each other. A member that has none yet uses its wall clock.

**Test.** `TestReservationOutlastsAStepOfTheLeadersClock`.

**Cost.** None.
