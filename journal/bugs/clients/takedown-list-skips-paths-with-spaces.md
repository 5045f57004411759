# A takedown skipped a list's `BUCKET/KEY` rows if the key had a space

Status: fixed

- **Found by:** a model testing [the fix for other such rows](takedown-list-skips-s3-names.md).
- **Symptom:** `admin takedown` exited with 0, and the object of `clips/42/summer trip.mp4` was still served.
- **Cause:** the pattern of a path allowed no space, so that "Photos/videos to delete" stays a title.
- **Fix:** a row that starts with a possible bucket name and a slash is never a title.
- **Not covered:** other forms of a key, until [the next fix](takedown-list-skips-s3-listing-rows.md).
- **Cost:** a title such as "photos/videos to delete" must start with `#`.
- **Test:** `TestReadListNeverTakesAnObjectsAddressForATitle`.
