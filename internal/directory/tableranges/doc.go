// Package tableranges is a directory leader's work for the name table's ranges in its site: it records each range's
// group and marks, leases its replicas, places them, and replaces a lost group. docs/design/ranges.md explains the rules.
//
// # Rules
//
// The leader follows these rules:
//
//   - Who may serve? Replicas of the recorded group, under a lease that ends 10 s after its leader's last report. So a
//     site's names outlast its directory by 10 s, and are then read from the other site.
//   - Where are the five replicas? On table servers, in distinct machines and racks, and evenly by count. Directory
//     members fill what those cannot.
//   - How does one move? The new one catches up as a learner before the old one leaves. A process receives one at a
//     time.
//   - When? For a drain, for a difference of two replicas, and after directory.detector.repair_grace of silence or
//     failure.
//   - Who leads? The leaders are spread by count. One that reaches neither the directory nor its peer for 5 s hands
//     over. Transfers and splits of a range are about 1.2 s apart or more.
//   - When is a copy removed? After its group has removed it, or while the recorded group serves without it.
//   - Old disks form a second group: It takes over only after 11 s without the recorded one, and then has to pass the
//     check of the marks.
//   - A substitute replaces the site: Its directory grants no lease, and confirms the fence after 11 s.
package tableranges
