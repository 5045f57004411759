# Each site can be substituted from the other during a cut

Status: narrowed

- **Found by:** a model reading the code. The result is two clusters, neither of which can fence the other.
- **Cause:** each survivor decides alone, and sees the same as after the loss of the other site. A refusal in both cases would forbid every substitution, so only a third party can order the two.
- **Fix:** the admin client is that party if it has URLs of both sites: it [skips the nodes of a replaced site](audit-asks-replaced-site.md), so the second command fails. The runbook warns of the rest.
- **What remains:** two operators who each reach only one site, and a standby of the other.
- **Why it remains:** if site b is destroyed, site a must accept the substitution, and likewise the reverse. During a cut, each site, its standby and its operator get the same messages as in one of those two executions, so both accept. Letting only a fixed site survive would end uploads for good after the loss of that one. The standbys cannot arbitrate, since each substitution has its own.
- **Effect:** staged once on real processes, during the cut and 30 s after it. Both clusters took uploads, and served the earlier objects. Each answered 503 for the other's new IDs and for deletes. So a deleted object is served only after a false `confirm-unreachable`. By the code, an unused key or signed path can take one object in each cluster.
- **Cost:** none.
- **Tests:** `TestClientSendsNoRequestToAReplacedSite`. `TestOnlyOneSiteIsSubstitutedDuringACut` is expected to fail.
