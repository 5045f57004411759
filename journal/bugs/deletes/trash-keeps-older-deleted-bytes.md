# A surplus shard that was kept for its trash kept older deleted bytes beyond `erase_deadline`.

Status: fixed

- **Found by:** a model reading the code, and shown on real processes.
- **Symptom:** both holders of a volume were down during its repair, which so lacked a recently deleted object. They returned, and still had an earlier deleted object after its deadline.
- **Cause:** nothing copied the trash from their shards, so those stayed until its retention ended.
- **Fix:** a removal that only trash prevents starts one rewrite, which copies the trash. The proof of a removal is unchanged. No job runs for [a volume that an import has marked as empty](rebuild-erases-own-trash.md), whose shards stay until the retention ends.
- **Test:** `TestTrashOfASurplusShardIsCopiedByOneRewrite`.
- **Cost:** that rewrite.
