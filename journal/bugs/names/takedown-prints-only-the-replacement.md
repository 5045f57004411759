# A takedown by name printed only the IDs of an object that was written during it

Status: fixed

**Found by** a model testing recent fixes.

**How it showed.** An application stored a placeholder as soon as the key answered 404. The takedown deleted the placeholder too, and printed only its ID, so `admin erase` left the original on the disks.

**Cause.** The command sent every name to each site in turn. The second site resolved it anew, and its row replaced the first site's.

**Fix.** A name goes to the second site only if the first site's row lacks its IDs, which a row has once both sites have deleted the content.

**Cost.** If the write precedes the deletion of the key, the row is `pending` with the original's IDs, and the command exits with 1. A repeat takes down the new object. Such a row is not `deleted`, because the write may be the completion of an upload of the same content.

**Test.** `TestTakedownOmitsNamesWithDeletedContentFromTheSecondSite`.
The finder's script expects exit code 0 in its setup. With that `pending` row accepted too, it finds the original on no disk, and the placeholder is served.
