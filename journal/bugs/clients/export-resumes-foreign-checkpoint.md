# `admin export` continued the checkpoint of another cluster, and omitted objects.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** an export from the wrong cluster was interrupted, and repeated with the right one. It exited with 0 without any of its 120 objects.
- **Cause:** a cursor was accepted by any cluster, which skipped all of its volumes below it.
- **Fix:** a page of volumes says whether the cluster lacks the key of the cursor's volume. `list` and `export` then refuse to continue. A node of an older build does not say so.
- **Test:** `TestListingRefusesTheCursorOfAnotherCluster`.
- **Cost:** an optional field, and a call of the directory for each page of volumes.
