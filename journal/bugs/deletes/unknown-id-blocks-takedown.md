# During a site outage, one mistyped ID made a takedown remove nothing

Status: fixed

**Found by** a model testing the fixes. [Requiring both directories for a 404](../directory/isolated-rollback-answers-404.md) had caused it.

**Cause.** An ID that could not be verified failed the whole request.

**Fix.** It gets a `pending` row, or `refused` from `recover`, and the others proceed. A request waits for the directories once.

**Test.** The takedown during a cut in `test/operations/deleted_objects_test.go`.

**Cost.** None.
