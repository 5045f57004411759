# Wrong clocks erased trash within its retention

Status: fixed

**Found by** a model testing the documented exceptions. A step of a site's clocks by five days erased its trash. So did a new leader whose clock was five days behind before any node had started.

**Cause.** The retention went by the median of the wall clocks, or by the leader's own clock until there was one.

**Fix.** It goes by the [site's time that ignores steps](wrong-clocks-destroy-unexpired.md), with the same limit, and by the other site's. A delete is dated by the later of the two, and its retention ends by the earlier.

**Tests.** `TestStepOfAllClocksEndsNoExpiryAndNoTrash`, `TestTrashGoesByTheOtherSitesTimeToo`.

**Cost.** While one site's time is wrong, the other erases late by the difference.
