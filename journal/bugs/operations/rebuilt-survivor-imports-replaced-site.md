# A rebuilt survivor takes its state from the replaced site

Status: fixed

- **Found by:** a model testing the operator's tools. Site b was switched off and substituted. Site a then lost all its disks, and was rebuilt while the old site b ran again and the substitute was unreachable. In 3 of 3 runs, deleted objects and keys were served, and new ones answered 404.
- **Cause:** only a `data_dir` holds the accepted generation, so an empty site accepts the first. The unfenced old site called it, announced its addresses and sent its state, whatever `peer_directory_members` said.
- **Fix:** a directory without a peer ignores announcements, and refuses another leader's session until a configured member of the other site answers. A restore needs no other site, and is exempt. A setting for the least generation was rejected: the generation only rises and spreads through heartbeats, so one wrong value would cut the link for good.
- **What that missed:** `peer_directory_members` still names the replaced site, because a step of the substitution's runbook was omitted. The new site then has the same files and messages as in a rebuild without any substitution, so a refusal would forbid every rebuild.
- **Second fix:** the files differ now. `init standby` lists each standby in `peer-standbys.json` of the other site's directory bundle, from which a lost site is deployed again. A new directory asks each listed standby above the accepted generation,
  and imports only if all deny a substitution. While one is silent, the operator starts it or unlists it. The file is read at each attempt, and never raises the accepted generation.
- **Rejected, from reading only:** a required `--peer-generation` at the bootstrap, which breaks every rebuild that follows the earlier manual, also in clusters without a standby. An optional one is omitted by the operator who omitted the runbook's step.
  Refusing a peer that has restarted without a witness misses a replaced site that was only cut off.
- **Third fix:** only the import waited. The rebuilt site's gateways fell back to the replaced site's directory, and served deleted objects from its stores. A gateway now admits no request before it has had a page of routes from its own directory.
  So one with an empty `data_dir` answers 503 while that directory is down, where it used to read from the other site. It failed `/readyz` then anyway.
- **Not covered:** a bundle from before `init standby`, or a standby that an earlier release created and nobody listed. Neither has the file.
- **Cost:** one call before a new directory's first push. A site that is rebuilt after all members of the other have moved needs their current addresses, and the other site's log says so.
- **Tests:** `TestNewDirectoryImportsNothingFromASiteThatItsSettingsDoNotName`, `TestNewDirectoryIgnoresAnnouncements`, `TestNewDirectoryImportsNothingFromAReplacedSiteThatItsSettingsName`, `TestUnusedStandbyDelaysARebuildOnlyWhileItIsListedAndSilent`, `TestRebuiltSiteReadsNothingFromAReplacedSiteThatItsSettingsName`.
