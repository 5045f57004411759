# A takedown or `erase` of an original ended the trash of its recovered object.

Status: fixed

- **Found by:** a model testing the fixes to erasure, before their release.
- **Symptom:** `recover` refused an object that was confirmed in use, and that neither command had named.
- **Cause:** the link from an original to its recovered object looked like any other, so both commands marked that object.
- **Fix:** that link is stored under the original's recovery key. A takedown does not follow it, and `erase` does only if the object is not confirmed in use. Skipping every confirmed copy would be wrong: the original of a second recovery may be confirmed, and must still be purged.
- **Test:** `TestEraseKeepsTheTrashOfARecoveredObjectThatIsConfirmedInUse`, `TestRecoveredObjectInheritsTheLinkToUnknownChunks`.
- **Cost:** one call to the directory for each recovered object in a check.
