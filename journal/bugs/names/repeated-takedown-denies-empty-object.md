# A repeated takedown of an empty S3 object said `never_issued`

Status: fixed

- **Found by** a model testing the [record of takedowns](repeated-takedown-loses-ids.md).
- **Symptom:** the first run said `deleted`. The second said `never_issued`, and exited with 1.
- **Cause:** that record consists of IDs, and an empty object has none.
- **Fix:** the takedown also links the object's hash to a second group of its name, which a repeat reads with the first. The first group cannot take it, because earlier builds sign each of its members.
- **Test:** the case `takedown` of `TestS3API`.
- **Cost:** a second permanent record for each such takedown. A leader that runs the release `45d35b1d` commits no record of any takedown's name.
