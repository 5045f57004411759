# `get` wrote 3 of 12 listed objects, and reported success.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** with an export of the columns `photo_id,user_id`, each user got one file.
- **Cause:** the second cell counted as the path, and a path's last row won in any list.
- **Fix:** the last row wins only within one manifest, and the skipped rows are counted. Any other clash is refused before the first download, with both lines named.
- **Test:** `TestGetRefusesOnePathForSeveralObjects`.
- **Cost:** none.
