# Two pipelined requests without a token crashed a node.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** a response with a body of one byte, followed by a pipelined 304, ended the process with `slice bounds out of range`.
- **Cause:** fasthttp's write buffer of one byte kept the body until the next response, where `Conn.Write` took it for the header. fasthttp's workers write responses outside any `recover`.
- **Fix:** such a body bypasses the buffer. Each connection runs on a goroutine of the server's own that recovers, so a panic in parsing, admission, error handling or writing resets only that connection.
- **Test:** `TestBodyOfOneBytePrecedesThePipelinedResponse`, `TestPanicEndsOnlyItsConnection`.
- **Cost:** a new goroutine for each connection in place of a pooled one; not measured.
