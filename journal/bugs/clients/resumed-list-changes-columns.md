# A resumed listing gained a column if the first tenant was created meanwhile

Status: fixed

**Found by** a model testing the clients. The later rows had four columns, and the header three.

**Cause.** Each run of `admin list` and `admin export` chose its columns anew.

**Fix.** A resumed file takes its columns from its own header. A failed listing to standard output without that column prints `--no-tenant-column` beside its `--cursor`.

**Test.** `TestResumedListFileKeepsTheColumnsOfItsHeader`, `TestContinuationFlagsKeepTheColumnsOfAListing`, `TestContinuedListingCanOmitTheColumnOfANewTenant`.

**Cost.** One more flag.
