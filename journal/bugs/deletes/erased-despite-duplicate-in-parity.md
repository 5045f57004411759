# `erased` was reported while parity encoded a hedged duplicate.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** a read-only parity holder missed the purge, and the duplicate could be decoded after `erase --wait` had ended.
- **Cause:** the search by content iterated a shard's own index, which is empty for parity.
- **Fix:** parity reports each unpurged deleted needle of a matching length, unless another shard has read a different checksum in its header. A linked duplicate is checked like the object itself.
- **Test:** `TestParityReportsADuplicateThatItStillEncodes`.
- **Cost:** parity holders are asked after the others.
