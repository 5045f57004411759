# Layers and names

`internal/` had about 50 sibling directories, and `rpc` held the transport, the messages, the stored records and the error codes.

- `cluster/errcode` has the codes. `cluster/metadata` has the message types that a stored record, a command or a backup contains, found as a
  transitive closure. `protocol` has the rest, and does no I/O. Go has no generic methods on another package's type, so a call is now
  `rpc.Call(ctx, client, endpoint, protocol.Method, request)`.
- The job runner became `store/jobs`, `store/scrub` and `store/reconstruction`, over `store/source`. Their tests need all three on one cluster of stores, and
  stay together in `store/services`.
- The moves and renames were made by scripts, rehearsed on copies of the tree while other work went on. The pinned encodings of every message, command and
  record did not change.

CBOR keys, method names, JSON fields, settings and metrics keep the earlier terms, so a field `Shard` has the tag `Copy`.
*Holder*, *clip*, *urgency* and *refuse* stayed: they are either in the glossary or plain.
