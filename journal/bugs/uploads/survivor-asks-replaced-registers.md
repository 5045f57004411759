# A substitute's live tus uploads got 404 from the survivor and from the replaced site

Status: fixed

- **Found by:** a model testing site substitution. The survivor's gateways answered so for up to 2.7 s after the switch, and those of the fenced site without end. A tus client then discards its upload.
- **Cause:** an upload's ID names only its site. A gateway that had not learned of the substitute asked the old holders, whose empty register counted as absence.
- **Fix:** the location ends with the substitute's generation, and a gateway that knows only an older one answers 503. A fenced site also [refuses every request](../deletes/fenced-site-serves-deleted.md).
- **Rejected:** a longer ID. It would need the cluster version, which a substitute's gateways learn just after the switch. Released builds already ignore a file extension.
- **Cost:** none. A gateway of an earlier release still gives the 404.
- **Tests:** `TestUploadOfAnUnknownSubstituteIsNotReportedAsAbsent`, `TestSubstituteNamesItsGenerationInAnUploadLocation`.
