# `haystore put` ended when a connection to a gateway broke

Status: fixed

**Found by** a model testing the clients. `--resumable` failed in 6 of 6 runs through a proxy that closed a connection, and the kill of one of three gateways ended 2 of 6 batches.

**Cause.** The command took SIGPIPE for an interrupt. A Go program that asks for that signal gets it for sockets too.

**Fix.** It ignores the signal. A closed output ends the batch by its write error.

**Test.** `TestPutContinuesAfterABrokenConnection`.

**Cost.** None.
