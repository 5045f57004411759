# The backup of a cleanly stopped member could be reported as incomplete

Status: fixed

- **Found by** a model checking assumptions against Pebble's source. Its writer zeroes the rest of a 32 KiB block if no chunk header fits, so the trailer need not follow the last record directly.
- **Fix:** the check skips that padding.
- **Test:** `TestTrailerIsFoundAtEachOffsetNearABlockBoundary`, with Pebble's own writer.
