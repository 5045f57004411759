# A repeat by tus to a used signed path got 409 instead of the first ID.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** A client that had lost the last response and its `Location` could not learn its object's ID by tus.

**Cause.** Creation was refused whenever the path had an object.

**Fix.** It is permitted if `Upload-Length` is that object's size, within the path's 16 uploads. The completion compares the content.

**Tests.** `TestTusRepeatToASignedPathReturnsTheFirstID`.

**Cost.** Other content of the same size gets its 409 only after its bytes.
