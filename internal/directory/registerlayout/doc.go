// Package registerlayout decides which nodes of a site hold registers. See docs/design/registers.md.
//
// # Epochs
//
// Each directory keeps a layout: the nodes that hold registers, each with the random ID of its log. Rendezvous hashing
// picks three, in distinct racks if possible. Nodes poll for its changes every second, log it, and fetch a missed one
// from each other, so registers need no directory. A change has the new members, a bitmap of the completed transfers,
// and the result's checksum. A node gets the whole layout if that differs, or the leader has not had its revision among
// the last four. Each change of the members begins an epoch:
//
//   - It registers: joins.
//
//   - It restarts: leaves and joins in one epoch, and so gets the values that it lacks.
//
//   - It is drained, or has not been able to vote for a minute and is not reserved: leaves, unless it is needed to make
//     three members.
//
//   - Its log is new, damaged or old: is lost, abstains, and joins as a new member.
//
//   - It is removed, or a rebuilt directory has not heard of it 10 s after the last of a majority of the members: is
//     lost.
//
//     1. A holder that has seen an epoch refuses earlier ones, and gives the proposer the new holders.
//     2. It sends each value whose holders have changed to a majority of the new ones, and reports that to the directory.
//     3. Until two of a register's earlier holders have done so, or all that are not lost, reads and prepares need a
//     majority of them too.
//     4. After a restart, the earlier epoch stays until every member has done so, is lost, or has been unable to vote for
//     a minute. safe-to-restart refuses a member that has not.
//
// A rebuilt or rolled-back directory adopts the latest layout that a node offers. Without an offer, a rebuilt one waits
// until most of its nodes have reported, or for ten minutes after the second. One minute suffices if as many nodes have
// reported as are missing, as in a site with new names. safe-to-restart refuses while a member that can share a
// register with the node does not vote or would stop too, and drain --wait waits for the transfer.
//
// In a new cluster, requests wait up to 10 s for the first layout.
package registerlayout
