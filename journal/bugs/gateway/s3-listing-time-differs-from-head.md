# `aws s3 sync --exact-timestamps` downloaded everything in every run

Status: fixed

**Found by** a model testing outside clients.

**Cause.** Listings had milliseconds, and `Last-Modified` has none.

**Fix.** Listings have whole seconds.

**Cost.** None.

**Test.** `TestListedTimeEqualsLastModified`.
