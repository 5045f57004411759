# A substitution leaves live duplicates of deleted objects.

Status: narrowed

- **Found by:** a model reviewing the journal, with the simulator's kind `substitute-site`.
- **Symptom:** 3 of 16 seeds at `-duration 10s` ended with "deleted or expired object is not erased". `erasure-status` answered `pending` and named the duplicate.
- **Cause:** a gateway of the old site answered a repeat while the directories were cut off from each other. Its discard and the register were lost with that site, so `findWinner` could prove no winner.
- **Fix:** if the directories do not confirm the link and the discard within 1 s, the gateway sends both to the other site's gateways before it answers. Those commit them too. Seeds 1 to 50 pass. That also covers a gateway that crashes after it has refused other content with 422.
- **Wrong guesses:** keeping [unverified winners](unreported-winner-keeps-duplicate.md) did not help. Matching the needle with a deleted object of the same register is unsafe: without the register, either may be the acknowledged one, and the delete may be an operator's removal of the orphan.
- **Open:** the duplicate stays if the site is lost before a gateway of the other site has committed the discard, as when the link fails in that second. `erasure-status` names it. One later seed with splits and table servers ended the same way, for an upload that was retried shortly before its site was lost; it was not traced further.
- **Test:** `TestOtherSiteDiscardsTheDuplicateOfAnAnsweredRepeat`, `TestOtherSiteDiscardsTheObjectOfARefusedRepeat`. `TestDuplicateWhoseRegisterIsLostFollowsItsWinner` is expected to fail.
- **Cost:** while the directories commit nothing, a repeat takes one more round trip between the sites, at most 0.5 s.
