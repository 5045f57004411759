# After a restore, no command gave up an unread gateway whose disks had moved to another node.

Status: fixed

- **Found by:** a model reviewing the fixes of the operator's tools.
- **Symptom:** `recover` refused every older object, and takedowns stayed `pending`. `remove-node` and `confirm-destroyed` both failed.
- **Cause:** the wait for unread gateways ended only for a skipped store or a departed disk, and this node was neither.
- **Fix:** `remove-node` settles an unregistered gateway, and the status lists it in `unregistered_nodes`.
- **Test:** `TestRemoveNodeSettlesAnUnregisteredSkippedGateway`.
- **Cost:** `recover --since` fails until then, as for any unregistered node.
