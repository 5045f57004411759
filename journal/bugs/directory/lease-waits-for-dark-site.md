# Leases expired in the surviving site although its directory was back

Status: fixed

**Found by** a model testing the directory. During a cut, site a's members were down for 22 s, and reads failed from 34 to 37 s.

**Cause.** After 4 s of local failures a store called only the dark site, three members in sequence, with timeouts of up to 10 s.

**Fix.** Once both sites have failed, a store alternates between them after every call. Its timeout stays at 3 s until its lease has nearly expired.

**Test.** `TestLeaseOutlastsARestartOfTheDirectoryWhileTheOtherSiteIsDark`.

**Cost.** If both directories need over 3 s to answer, the longer timeout begins after 32 s instead of about 18.
