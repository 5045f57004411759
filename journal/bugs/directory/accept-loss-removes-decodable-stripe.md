# `accept-loss` removed a stripe that could still decode the needle

Status: fixed

- **Found by** a model testing the fix of [a false refusal](accept-loss-refuses-undecodable-needle.md).
- **Symptom:** one site could not decode a needle. The other had lost its data fragment, and both parity holders were down. After `accept-loss`, that site removed its five intact fragments, and the object answered 503 for good.
- **Cause:** the removal proof let an accepted loss override all that a fragment helps to decode. The command checks only the other site's shards, so nothing protected the site's own stripe. The fix of the false refusal ended the check of the other site's stripe too.
- **Fix:** that fix is reverted. A fragment stays despite an accepted loss while the record has four fragments of its stripe other than the needle's own. Absent ones count, and so do damaged ones, because the damage may be at another offset. A needle that counts as unacknowledged keeps no fragment.
- **Test:** `TestAcceptedLossKeepsTheFragmentsThatMayDecodeTheNeedle`.
- **Cost:** the record does not show whether such a stripe really decodes the needle. It therefore also stays if it is corrupt at that offset, or was built without the needle and has lost the data fragment that recorded this. Until the lost object is deleted, the stripe takes space and [keeps deleted bytes](../deletes/kept-stripe-holds-deleted-bytes.md) beyond `erase_deadline`.
- **Limit:** only recorded fragments count. Those of a removed node do not, nor those that a rebuilt directory has yet to learn of. [A drain did not wait for them](drain-drops-fragments-kept-after-accept-loss.md).
