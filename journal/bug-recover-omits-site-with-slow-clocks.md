# `recover --since` omitted the deletes through a site whose time was behind.

Status: narrowed

- **Found by:** a model testing the storage core.
- **Symptom:** one directory started while its site's clocks were 3 hours behind. After their correction, the command recovered 5 of 10 objects, and exited with 0.
- **Cause:** a gateway dated its log by its own site's time alone.
- **Fix:** it continues the last time on which both sites agreed. If it has seen none, it takes the later of the two, as the tombstones do.
- **Test:** `TestCorrectedTimeIgnoresOneWrongSite`.
- **Cost:** a gateway that starts while the other site is ahead dates its entries too late, like that site's own gateways, until the sites agree. `--since` can then select an earlier delete, and `--before` can omit one.
- **Remaining:** a model testing the fix showed that cost on processes: `--before` omitted 5 of 10 deletes. Such a gateway has the same readings as one whose own site is behind, so one time for each entry cannot be right in both cases.
  The fix stays, since the earlier bug needed only `--since`. Logging both times would change the log's format, and was not built. `TestCorrectedTimeIgnoresASiteThatIsAheadFromTheStart` is expected to fail.
