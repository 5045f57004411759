# A tus request was refused later than 2 s after a link cut.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** A last `PATCH` in the site that had not created the upload got 503 `unavailable`, 2.1 to 2.5 s after the cut.

**Cause.** Calls to a register's holders waited for their own timeout, and did not watch the link.

**Fix.** They end with `link_down` when the link fails. So does the wait for another request's completion.

**Tests.** `TestLinkOutageEndsTheRegisterCallsOfAPatch`.

**Cost.** None.
