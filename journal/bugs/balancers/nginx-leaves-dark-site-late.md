# Beyond its retry budget, nginx leaves a dark site after 0.8 to 0.9 s instead of 0.5 s

Status: open

- **Found by:** a model testing the balancers. It is a cost of [the budget for slow reads](balancer-retry-budget-misses-images.md), so no release had it.
- **Symptom:** with the nearest site paused under 600 reads a second, and a budget of 50, 203 to 216 of 2,400 reads took over 0.75 s in three rounds. The slowest took 0.91 s, and none failed. Within the budget, the slowest took 0.61 s.
- **Cause:** the read's timeout of 0.5 s is followed by a health check of 0.3 s. A silent lookup adds 0.1 s to either figure.
- **Why it stays:** when the read times out, nginx has seen the same from a gateway that went dark after its lookup as from an overloaded one. It has no variable in which to note other requests' responses, and cannot send the check while the read waits.
  Moving the read at that moment abolishes the budget, and refusing it fails the reads of a dark site. A shorter check takes more overloaded gateways for dark ones, which is already a known issue at 0.3 s. No change was built.
- **Test:** `TestNginxLeavesADarkSiteAfterHalfASecondBeyondTheRetryBudget` is expected to fail.
