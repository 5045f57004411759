# The chunks of a tus upload stay if it completes as the link fails, and its site is then lost

Status: open

- **Found by** the simulator: seed 1004 of the kind `substitute-site` at `6e95e61a`, with "deleted or expired object is not erased". Later builds have another schedule for that seed, and pass it.
- **Cause,** inferred from that run's log: the object was stored just before the cut, and its gateway answered 1.1 s into it. That fits the timeouts of the chunks' discard (1 s) and of [its copy to the other site](lost-site-keeps-tus-chunks.md) (0.5 s).
  The gateway ignores the failure of both, so only its orphan file had the discard when its site was replaced. The bytes were the only needle of another volume.
- **Effect:** the chunks stay until their upload expires, even if the object is deleted.
- **Not tried:** answering 503 unless a directory or a gateway of the other site has the discard. A resume returns the ID too, and would need the same check.
  Alternatively, the delete of an object could discard the chunks that are linked to it, if those links have reached the other site.
- **Test:** `TestCompletionIsRefusedWhileNoOtherSiteHasTheDiscardsOfItsChunks` is expected to fail.
