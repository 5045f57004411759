// Package discovery keeps a process's lists of directory members current, and on disk. The configured addresses are
// only seeds, which are asked when none of the known members answers.
//
// The file is a cache. One that is missing, damaged, or of another version or cluster is ignored.
//
//	"haystore members 1 " | the process's identity | "\n" | CRC32C of the body (4, little-endian) | CBOR protocol.MemberAddresses
//
// The body has the two lists, the other site's generation after a substitution, and a node's last cluster version from
// 6 on.
package discovery
