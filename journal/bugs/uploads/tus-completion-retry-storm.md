# Each retry of a long last `PATCH` started another copy, and the client never got the ID.

Status: fixed

**Found by** two models, testing uploads and the clients.

**How it showed.** Through nginx, tus-js-client gave up with five copies of 120 MB in progress. `put --resumable` of 350 MB on a link of 64 Mbit/s failed after 8 attempts.

**Cause.** The last request is silent while it copies the chunks. nginx ended it after 30 s and the Go client after 10 s, and nothing showed that a copy was running.

**Fix.** The copying request holds a lease in the upload's state, and renews it every second. A repeat waits for the result, without admission, and takes over after it has seen no renewal for 8 s.
`HEAD` shows the renewals, and the Go client polls while they go on. The balancer files wait longer for these requests. The slot, not the lease, ensures that there is one object.

**Tests.** `TestRepeatedLastPatchWaitsForTheCompletionInProgress`, `TestAbandonedCompletionIsTakenOver`, `TestPutResumableWaitsOnlyForACompletionThatAdvances`.

**Cost.** One more register update for each completion, and one a second during it. After a gateway's crash, the next completion waits 8 s. Behind nginx, a complete `PATCH` to a gateway
that goes dark waits 5 minutes instead of 30 s. The state has a new field, which older builds skip.
