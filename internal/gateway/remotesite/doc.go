// Package remotesite tells a gateway whether the other site answers, and keeps a small set of peers there.
//
// Detection must be timely in a process whose run queue is seconds long. So no goroutine waits for a probe's reply:
// a poll reads the replies that the kernel holds, and any request runs a poll that is overdue. See
// journal/decisions/gateway/link-monitor.md.
//
// # The file peers
//
// DATA_DIR/gateway/peers has up to eight nodes of the other site, which a restarted gateway uses until that site's
// directory answers. It is a CBOR array and the checksum of "haystore peers 1 ", the cluster ID and that array (4). An
// invalid file is ignored. So is any by older builds, so it is written at every cluster version.
package remotesite
