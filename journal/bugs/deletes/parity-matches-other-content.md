# One deleted duplicate in a stripe kept the erasures of other objects of its length `pending`.

Status: fixed

- **Found by:** a model testing erasure, by reading.
- **Symptom:** an object whose record was already purged waited for an unrelated object's trash, if one request named both.
- **Cause:** parity cannot read headers, so it reports every requested content of a deleted needle's length. The gateway told it only which needles matched nothing.
- **Fix:** the gateway also omits the needles that a data fragment has identified.
- **Test:** `TestParityMatchesNoOtherContentWithAnIdentifiedDuplicate`.
- **Cost:** none.
