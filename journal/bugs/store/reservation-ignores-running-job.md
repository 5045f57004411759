# Reservations during a drain covered both replicas of a volume

Status: fixed

**Found by** a model testing the operator's tools. It reserved a move's target and the volume's other holder. After the move, the site could not read 24 of 24 objects without them.

**Cause.** The check looked only at the recorded shards.

**Fix.** It also assesses the result of each running job that has a target on a selected or reserved node, before the reservation and again after its commit.

**Test.** `TestRestartCheckCoversTheResultOfARunningJob`.

**Cost.** None.
