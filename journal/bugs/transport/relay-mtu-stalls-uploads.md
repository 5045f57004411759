# A relay that answered pings but received no data kept its uploads

Status: fixed

**Found by** a model testing network faults. One node dropped packets above 1,500 bytes. Uploads of the other site took 4 to 6 s, or failed after 30 s.

**Cause.** Any reply, such as that to a ping, counted as proof that the relay works.

**Fix.** When data is overdue, both relays get a probe of a full piece, and one that fails it alone is replaced. The probe is a data frame of a detached stream, which older builds answer too.

Excluding that relay for 30 s was tried first, and some uploads took 6 s when the fault moved through a site of four nodes. It is instead the last choice, and must pass a probe before use.

**Test.** `TestStreamLeavesARelayThatAnswersOnlyPings`, `TestRejectedRelayIsUsedAgainOnlyAfterItsRepair`.

**Cost.** Two probes of 13.5 KiB per stall. In 16 of 17 runs on real processes the slowest upload took at most 1.6 s. In the other, on a busy machine, one took 4 s, for an unknown reason.
