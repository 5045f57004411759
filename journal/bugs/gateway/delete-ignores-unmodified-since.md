# A DELETE ignored `If-Unmodified-Since`, and deleted

Status: fixed

**Found by** a model comparing the two APIs. With a date in 2000, a GET gave 412 and a DELETE 204.

**Cause.** The delete evaluated its conditions without the upload time. A batch evaluated none.

**Fix.** The delete reads the upload time. It gives 412 if the condition fails or is no date, and 503 if the time is unavailable. A batch with a condition gets 412.

**Cost.** One disk read for such a delete.

**Test.** `TestDeleteEvaluatesOrRefusesEachCondition`.
