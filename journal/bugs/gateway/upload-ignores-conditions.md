# A native upload ignored its conditions

Status: fixed

- **Found by:** a model reading the gateway.
- **Symptom:** an upload or a tus request with a false `If-Match` succeeded.
- **Cause:** only reads and deletes of objects looked at conditions.
- **Fix:** an upload refuses `If-Match` and `If-Unmodified-Since` with 412. `If-None-Match` is true for a new object. A tus `PATCH` or `DELETE` refuses all three.
- **Cost:** a client that sends such a header must omit it.
- **Test:** `TestUploadEvaluatesOrRefusesEachCondition`.
