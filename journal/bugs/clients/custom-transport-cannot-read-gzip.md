# With its own transport, the Go client could not read a gzip object

Status: fixed

**Found by** a model testing the clients, with a plain `&http.Transport{}` and an object with `Content-Encoding: gzip`. Every read ended with `ErrUnavailable`.

**Cause.** The client sent no `Accept-Encoding`, so Go's transport decoded the response. Only the default transport disabled that.

**Fix.** Every request has `Accept-Encoding: identity`.

**Test.** `TestCustomTransportReturnsTheStoredGzipBytes`.

**Cost.** 27 bytes in each request.
