# One ID of another tenant ended `get` and `delete`, with a wrong summary

Status: fixed

**Found by** a model testing the clients. Of 3,000 own objects, `get` fetched under 50, and `delete` left 1,001 in every repeat. Its summary said 1,053 deleted when about 2,000 were.

**Cause.** Every 401 and 403 counted as a rejected token. Once the command ended, the rows of requests that it had already sent were not counted.

**Fix.** A 403 for one object fails only its row, and so does a 401 without a token. A 401 for a token, and a 403 for an upload or a whole batch delete, still end the command. `delete` counts every row that it has sent.

**Not chosen.** A separate error code for a foreign ID. Programs rely on `forbidden`, and older gateways would not send it.

**Test.** `TestForeignIDFailsOnlyItsOwnRow`, `TestPrivateIDEndsGetOnlyIfATokenIsRejected`, `TestTokenWithoutTheDeleteScopeEndsDelete`, `TestDeleteThatEndsEarlyCountsEveryDeletedObject`.

**Cost.** `get` with a token that lacks the scope `read` reports each private object instead of stopping at the first.
