# Reads of names waited 5 s for their 503 during a restore

Status: fixed

**Found by** a model checking a record of requests.

**How it showed.** Between a restore and the second site's bootstrap, most reads had no answer within 5 s, which exceeds the balancers' timeout.

**Cause.** A gateway retried every refusal until its timeout, which is meant to outlast an election.

**Fix.** Once its own group has answered that it is not merged or has lost names, a read ends 2 s after its start.

**Cost.** The other site has 1.5 s instead of 4.5 s to serve such a read.

**Test.** `TestReadEndsEarlyIfOnlyTheUnreachableSiteCouldServeIt`.
