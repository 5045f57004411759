// Package linkbench measures uploads across a packet-level link, for the binary of any release. It needs root.
// docs/develop/benchmarking.md has the commands.
//
// # Cases
//
// Each case has this load:
//
//   - clean-N, loss-P-N: N uploads per second through one gateway, 5% of them clips, with P% of the packets lost.
//   - narrow-*: three times --bandwidth through all gateways: the mix, images, clips, objects of 50 MB, the mix at 0.1%
//     loss, or the mix beside one TCP flow.
//   - bursts: 17 uploads per second over --bandwidth, which only the clips fill.
//   - rebuild-*: 17 uploads per second, while site b copies everything to new disks over --bandwidth.
//   - node-killed, node-paused: 17 uploads per second through each gateway at 0.1% loss, and a fault of one remote
//     node.
//
// The load is open-loop and never retries, and every acknowledged upload is read back in the other site. An error
// within 2 s counts as refused, and a later one as failed. link bytes is all IP bytes in both directions per
// acknowledged byte, and CPU ms is the time of all nodes per upload. A note says so if the emulator lacked CPU.
package linkbench
