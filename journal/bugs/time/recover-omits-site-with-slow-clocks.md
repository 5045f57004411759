# `recover --since` omitted the deletes through a site whose time was behind.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** one directory started while its site's clocks were 3 hours behind. After their correction, the command recovered 5 of 10 objects, and exited with 0.
- **Cause:** a gateway dated its log by its own site's time alone.
- **First fix:** a gateway that had never seen the sites agree took the later time. `--before` then omitted 5 of 10 deletes while the other site was ahead.
- **Fix:** a directory that starts continues the [elapsed time in Raft](../../decisions/directory/elapsed-time.md), or takes the other site's, so its wall clocks no longer set the site's time.
- **Tests:** `TestRestartWithWrongClocksMovesNoGatewaysCorrectedTime`, `TestRecoverySelectsTheDeletesOfGatewaysWithWrongClocks`.
- **Cost:** none.
