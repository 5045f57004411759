# With a wrong path in its URL, the Go client reported live objects as deleted

Status: fixed

**Found by** a model testing the clients, with a base URL that ended in `/v1`. `Head` and `CheckExistence` returned `ErrNotFound`.

**Cause.** A response to `HEAD` has no body, so the client knows `not_found` only by the type of JSON, which `unknown_path` had too.

**Fix.** That response has no type for `HEAD`, which corrects released clients too. A URL of another product's JSON API is not detected.

**Test.** `TestHeadOfAnUnknownPathDeniesNoObject`.

**Cost.** None.
