# A tus completion needed the directories if its gateway had no open volume for small objects without a TTL

Status: fixed

**Found by** a model testing uploads. A gateway took only clips, or only uploads with a TTL. Without one directory a POST of that class got 201, but the last `PATCH` got 503.

**Cause.** [The marker](tus-completion-needs-directories.md) is a small needle that never expires, and only a directory can open a volume of that class.

**Fix.** A gateway opens those volumes after each successful append of another class. A first fix did so only for chunks, which missed a gateway that got only the last `PATCH`.
On real processes, such completions of a clip and of an object with a TTL went from 503 to 204.

| rejected | reason |
|---|---|
| the marker in the object's expiring volume | It must outlast the volumes of all chunks. |
| the marker in a volume for clips | It does not help uploads with a TTL. |

**Cost.** A gateway that takes only chunks, clips and expiring objects has two more open volumes, which may stay empty.

**Test.** `TestMarkerAppendSucceedsWithoutADirectoryAfterOnlyOtherClasses` and `TestTusUploadOfTwoRequestsCompletesWithoutADirectory`.
