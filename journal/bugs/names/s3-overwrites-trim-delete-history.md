# S3 overwrites pushed native deletes out of the delete history

Status: fixed

**Found by** a model testing the leads of other reports.

**How it showed.** With a small history, 2,000 overwrites gave a current feed cursor 410.

**Cause.** The garbage queue's deletes were recorded, although neither the feed nor `recover` returns named objects.

**Fix.** The gateway omits named IDs from the history. Its own delete log still has them.

**Cost.** None.

**Test.** `TestObjectOfANameIsNeitherReadNorDeletedByItsID`.
