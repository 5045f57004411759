# Transferred keys left no room for signed paths and tus uploads

Status: fixed

- **Found by** a model testing the fixes of uploads. Keys had reached their share on four nodes, and one failed or was drained. All tus creations in that site and half of all signed uploads got 503.
- **Cause:** a transfer ignores [the shares](keys-block-tus-and-signed.md), so keys took all free bytes of the other nodes.
- **Fix:** each class is admitted up to an eighth of the table, whatever the others use.
- **Test:** `TestTransferredKeysExcludeNoOtherClass`.
- **Cost:** with all classes full, a table exceeds its capacity by a sixteenth. After transfers, the other two classes can add a quarter.
