# A node that loses the other nodes of a small site failed the other site's first uploads

Status: fixed

- **Found by** a model testing the gateway's fixes.
- **Symptom:** with one of three nodes cut from the other two, an upload of 17 MB right after the cut can get 503 after 30 s. Since [such a relay is replaced](isolated-relays-are-kept.md), which took about 15 s, 1 of 15 uploads failed and 5 took 14 to 20 s.
- **Cause:** a volume that was open before the cut stalls without an error, and its healthy stores count as late. New volumes avoid those stores, and in a small site then get the isolated one. They also keep using the spare's relay.
- **Fix:** a store that is late behind one relay is avoided least by volumes of the other. A new volume takes the other relay if several stores fail behind its own, and fewer there.
  An upload is hedged to a late store once that has opened a volume through the other relay. That hedge alone, tried first, prevented no failure.
- **Test:** `TestUploadAvoidsAnIsolatedRelayOfASmallSite`, of whose 12 cases 8 failed. On real processes, 24 of 24 uploads of 17 MB got 201, after at most 13 s.
- **Cost:** such a hedge is wasted if the store opens volumes but syncs slowly.
