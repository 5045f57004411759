# A takedown of many S3 keys reported deleted keys as `never_issued`, and lost their IDs

Status: fixed

**Found by** a model testing the clients.

**How it showed.** At a round trip of 60 ms, one `admin takedown` of 200 keys exited with 1. It said `never_issued` for most keys that it had deleted, and never printed their IDs for `erase`.

**Cause.** The gateway handled one key after another. At the request's timeout, or any other error, it dropped the outcomes so far, and the command repeated the batch at another node.

**Fix.** The gateway takes down the content of all keys first, 32 at a time. Only then does it delete their rows, and from there on no error fails the request: such a key is `pending`, with its IDs. That step ends 10 s before the request's timeout.

**Cost.** None.

**Test.** `takedown-batch` of `TestS3API`.
