# `GET /objects` accepted another cluster's cursor, and listed only part of the objects.

Status: fixed

- **Found by** a model reading the code. The command line already refused such a cursor, through `GET /volumes`.
- **Cause:** a cursor is a volume ID, and the listing skipped every lower one.
- **Fix:** 400 if the cluster lacks the key of the cursor's volume.
- **Test:** `TestListingRefusesTheCursorOfAnotherCluster`.
