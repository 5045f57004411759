# With a site's nodes cut from their directory, `status` said `refused` and `unreadable` while requests succeeded.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** every gateway still acknowledged uploads into its open volumes.
- **Cause:** both lines rested on the leader's view alone, in which a node without heartbeats is dead.
- **Fix:** if the leader has fewer than two responding machines, the reporting node pings up to eight of the site's nodes. If two machines answer,
  uploads are `limited`, and the site's data is `unknown`, with the cause.
- **Test:** `TestStatusDistinguishesDeadNodesFromNodesCutFromTheirDirectory`.
- **Cost:** `status` takes 2 s while all of a site's nodes are dark. Its JSON has `cut_from_directory` for such a site.
