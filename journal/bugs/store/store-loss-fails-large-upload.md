# One store's restart failed an upload above 16 MiB after its whole body.

Status: fixed

**Found by** two models, testing uploads and checking a record of requests.

**How it showed.** A holder of a part was killed or restarted while the manifest was appended. A healthy gateway answered 503.

**Cause.** Parts were replaced only before the manifest. The confirmation after it failed the upload.

**Fix.** The gateway commits that manifest's tombstone, replaces the parts and appends another, up to four in all. The tombstone comes first, because the delete of a
listed manifest would delete the parts that the next one names. The acknowledged manifest is still followed by a confirmation of every part.

**Tests.** `TestPartThatLostAReplicaDuringTheManifestIsAppendedAgain`. `TestLargeUploadIsRefusedUnlessItsPartsAreConfirmedAfterItsManifest` expected 503 after one fenced part, which
is replaced like a lost one. It fences a part at every manifest instead, and requires a tombstone for every needle.

**Cost.** None without a fault.
