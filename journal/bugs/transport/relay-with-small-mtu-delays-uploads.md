# A relay that drops large packets still delays some uploads beyond 3 s

Status: open

- **Found by:** a model that reran the script of an earlier fix.
- **Symptom:** one node of the other site drops packets above 1,500 bytes. One to three of about 55 uploads get their 201 after 3 to 5 s. None fails.
- **Frequency:** side by side, in 1 of 12 runs at `45d35b1d`, 3 of 12 at `006f01aa` and 2 of 12 at `b4963004`.
- **Wrong guess:** the check before each hedge, which is new in version 5. The first runs, on a busy machine, had failed in 7 of 9 with the newest build and in 1 of 7 with `006f01aa`, so a contribution under load is not excluded.
- **Cause:** unknown. No fix was tried, and no test shows it on every run.
