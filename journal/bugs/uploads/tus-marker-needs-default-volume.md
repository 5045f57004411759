# A tus completion needs the directories if its gateway has no open volume for small objects without a TTL

Status: narrowed

**Found by** a model testing uploads. A gateway took only clips, or only uploads with a TTL. Without one directory a POST of that class got 201, but the last `PATCH` got 503.

**Cause.** [The marker](tus-completion-needs-directories.md) is a small needle that never expires, and only a directory can open a volume of that class.

**Fix.** A gateway opens those volumes whenever it stores a chunk.

**What remains.** The 503, at a gateway that has stored neither a chunk nor such an object within `volume_idle_timeout` before the outage. The client resumes once the directories answer.

| rejected | reason |
|---|---|
| the marker in the object's expiring volume | It must outlast the volumes of all chunks. |
| the marker in a volume for clips | It does not help uploads with a TTL. |
| opening those volumes at every append | It would close the gap, but gives empty volumes to gateways that never serve tus. Not tried. |

**Cost.** A gateway that takes only chunks, clips and expiring objects has two more open volumes, which may stay empty.

**Test.** `TestOpenImageVolumesLetsALaterAppendSucceedWithoutADirectory` and `TestTusUploadOfTwoRequestsCompletesWithoutADirectory`. `TestMarkerAppendSucceedsWithoutADirectoryAfterOnlyClips` is expected to fail.
