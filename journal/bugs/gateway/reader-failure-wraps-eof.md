# The error of a failed download of the Go client could wrap `io.EOF`

Status: fixed

**Found by** a model testing the clients, with a TCP proxy before a dead gateway. A caller that tests for the end with `errors.Is` took a prefix for the whole object.

**Cause.** `ErrUnavailable` came with the last attempt's error, which is `io.EOF` if the connection ends without a response.

**Fix.** That error keeps only its text. So does `io.ErrUnexpectedEOF`, which callers of `io.ReadFull` take for a short last block.

**Test.** `TestFailedDownloadWrapsNoEOF`.

**Cost.** None.
