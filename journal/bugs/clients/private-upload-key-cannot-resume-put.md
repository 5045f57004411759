# With a private tenant's upload-only key, a repeated `put --manifest` uploaded no new file

Status: fixed

**Found by** a model testing the clients. The command ended at the first recorded file, in every repeat.

**Cause.** `put` downloads a recorded object to compare it, which needs the scope `read`, and took that 403 for a rejected token. The docs of strong reads named only the scope `upload`.

**Fix.** That file is reported with the scope that it needs, and the others are uploaded. The exit code is 1, since the file was not compared. The docs name both scopes.

**Not chosen.** The finder's script also expects 200 for a strong HEAD with that key. That would show a private object's type and metadata to a key that may not read it, so the script still fails on that check.

**Test.** `TestPutContinuesAfterARecordedObjectThatItMayNotRead`.

**Cost.** None.
