# `haystore verify` passed a tombstone file with a flipped bit in a frame's length.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** It printed `ok` and exited with 0, although the bit hid the whole file.
- **Cause:** Any length beyond the end of the file counted as a torn write.
- **Fix:** If a prefix of the rest has the frame's checksum and parses, the frame is complete and its length is damaged.
- **Test:** `TestBitFlipIsNeverTakenForATornFrame`.
- **Cost:** None.
