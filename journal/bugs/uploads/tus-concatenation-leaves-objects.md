# A tus client's parallel uploads became permanent objects.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** tus-js-client with `parallelUploads: 3` got 400 at the end, and left three objects.

**Cause.** The creation ignored `Upload-Concat`, an extension that the gateway lacks.

**Fix.** A creation with that header gets 400.

**Tests.** `TestTusConcatenationIsRefusedBeforeItStoresAnything`.

**Cost.** None.
