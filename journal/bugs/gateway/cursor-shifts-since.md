# A listing that was continued with `--cursor` evaluated an age in `--since` again, and omitted objects

Status: fixed

- **Found by:** a model testing the clients, from the code.
- **Cause:** the cursor has only a position, so `--since 24h` meant a later time in the continuation.
- **Fix:** a failed listing prints its `--since` as a time, and `--cursor` refuses an age.
- **Test:** `TestListingRefusesACursorWithAnAge`.
- **Cost:** a script that passes both has to use that time.
