# Each site can be substituted from the other during a cut

Status: narrowed

- **Found by:** a model reading the code. The result is two clusters, neither of which can fence the other.
- **Cause:** each survivor decides alone, and sees the same as after the loss of the other site. A refusal in both cases would forbid every substitution, so only a third party can order the two.
- **Fix:** the admin client is that party if it has URLs of both sites: it [skips the nodes of a replaced site](audit-asks-replaced-site.md), so the second command fails. The runbook warns of the rest.
- **What remains:** two operators who each reach only one site.
- **Cost:** none.
- **Tests:** `TestClientSendsNoRequestToAReplacedSite`. `TestOnlyOneSiteIsSubstitutedDuringACut` is expected to fail.
