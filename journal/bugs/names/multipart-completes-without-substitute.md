# A multipart completion acknowledged bytes that only one site had

Status: fixed

**Found by** a model testing substitutions.

**How it showed.** Parts were uploaded, site b was substituted, and the completion got 200 with no copy in site b.

**Cause.** The completion trusted the parts' rows.

**Fix.** For each volume of the parts, a holder in each site has to find the last of their needles. Otherwise the completion gets 503, until the resync has reached those volumes or the client uploads the parts again.

**What failed.** `ConfirmParts`, as for native uploads, would refuse a part for good once the collector has fenced it, and would fail completions while any one holder is down. So one holder in a site suffices: the part had two when it was acknowledged.

**Cost.** One more round trip between the sites.

**Test.** `TestStoredObjectsAreConfirmedOnlyIfEachSiteHasThem`.
