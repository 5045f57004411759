# A burst of degraded reads was refused instead of queued

Status: fixed

**Found by** a model testing the gateway. With the link cut and one holder dead, half of eight concurrent reads of 15 MB clips got 503 in an idle site.

**Cause.** A decoder refused any read that did not fit into `decode_memory` at once, with an error that gateways do not retry. Reads for another gateway did the same with `read_memory`.

**Fix.** Both wait as a store's replies do: 10 s, or less and with a retryable refusal if the caller has another source. A decoder loads its indexes before it takes memory, so a hung disk holds none.
`max_pending_reads` still refuses at once, since it is the length of a queue.

**Test.** `TestDecodesBeyondTheirMemoryWaitOrAreBusy`. It replaces an assertion of `TestDecodeRefusals` that demanded the immediate refusal.

**Cost.** None.
