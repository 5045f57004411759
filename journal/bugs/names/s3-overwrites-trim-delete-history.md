# S3 overwrites pushed native deletes out of the delete history

Status: fixed

**Found by** a model testing the leads of other reports.

**How it showed.** With a small history, 2,000 overwrites gave a current feed cursor 410.

**Cause.** The garbage queue's deletes were recorded, although neither the feed nor `recover` returns named objects.

**Fix.** From cluster version 5 on, the directories neither number nor store a record that has only named IDs and is no takedown.

**What failed.** The gateway first omitted those IDs from its request. The tenants' usage then never fell, because it is computed from the same records.

**Cost.** None.

**Test.** `TestGarbageOfNamesLowersTheUsageAndStaysOutOfTheHistory`.
