# The Python and JavaScript examples failed for a private tenant

Status: fixed

**Found by** a model testing the clients. Each got 401, and left its object.

**Cause.** Their GET sent no token.

**Fix.** It sends the token.

**Test.** `TestExamplesRun`, whose proxy now refuses a request without one.

**Cost.** None.
