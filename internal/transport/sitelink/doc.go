// Package sitelink carries object bytes across the link between the sites, which has a long round trip and may lose
// packets. docs/design/link.md describes the design, and journal/decisions/transport/link-transport.md the measurements behind it.
//
// A Sender keeps a session, which is a pool of TCP connections, to each of two relays in the other site. A Stream is
// an ordered sequence of messages. Each message is cut into pieces of about one initial congestion window, and the
// pieces travel on different connections, so that neither slow start nor one lost packet delays it. One congestion
// window bounds all connections together. A Receiver reassembles the messages.
//
// The sender writes frames, each a header and a run of pieces of one message. Integers are little-endian.
//
//	kind (1) | has parity (1) | stream (4) | message index (4) | message length (4) | first piece (2) | piece count (2)
//
// The receiver answers every frame on its connection, in order, with the byte replyAccepted or replyRefused. Between
// those, any connection may carry the status of any stream:
//
//	replyStatus (1) | stream (4) | length (1) | status
//
// A status of stream 0, which a sender may ignore, tells for how long the next reply's frame has waited for the
// receiver's CPU or for a status: one byte, in units of 2 ms.
//
// # Relays
//
// A sender keeps its pools and relays by these rules:
//
//   - The first upload: While its volume is allocated, the gateway dials both pools, 16 connections at a time. They
//     outlive the volume.
//   - A gateway has no open volume for 5 s: It closes both pools. Pools without uploads send nothing.
//   - A relay dies, or is silent for about three round trips (at least 100 ms) while the other answers promptly: The
//     unconfirmed records go to the other relay. The stores skip those that they have, so no volume is sealed.
//   - With three write replicas, an image's delivery is 10 ms later than usual: It is also sent through the other
//     relay, unless the link is full or loses packets. That adds at most 20% to the records.
//   - A relay answers pings, but no piece for 0.5 s beyond the round trip, as with a wrong MTU: Both relays get a probe
//     of 13.5 KiB. One that fails it is replaced, and must pass another before it is used again.
//   - No relay has taken data for 15 s, although the link is up: Until one does, the gateway refuses uploads, fails
//     /readyz/uploads, and says so in the status that it answers.
//   - A gateway without uploads is asked for /readyz/uploads or status: About every 15 s at most, it sends a ping of
//     13.5 KiB on a new connection. If no peer answers that while the link is up, it probes relays as above.
//   - In five checks, a relay serves two pools more than another node, or has twice its latency plus 50 ms: The gateway
//     dials that node, and then leaves the relay. Checks begin after a slow reply, and every 20 s during uploads.
//   - A relay cannot reach a store: The volume is sealed. New volumes avoid that store, above all those that use the
//     same relay. They take the other relay if several stores fail behind this one.
//   - A relay gets no answer from two stores in a row, or its own gateway has reached no other store for 10 s: The
//     relay reports the most pools, so its senders leave it.
//   - Both relays leave a ping unanswered for 250 ms, and then a check that another node answers: They are replaced at
//     once.
//   - A pool gets no reply for 5 s: It is closed, and dialled again when a peer answers.
//   - A relay or a store has no memory for a record: The sender waits, or after 0.5 s tries the other relay. The relay
//     and each disk have pools of their own. A volume gets half of what others leave at its relay, and is sealed if a
//     third replica holds that for 1 s without progress.
//
// A relay's receipt for a record waits up to 5 ms for prompt stores, to share a packet with their confirmations.
//
// # Pieces, parity and congestion
//
// TCP starts an idle connection at ten packets, and one lost packet delays everything behind it. So a record is cut
// into pieces of at most 13.5 KiB. A connection gets only as many as its congestion window can send at once, which the
// kernel reports. Parity pieces let the relay rebuild a late piece without waiting for its retransmission.
//
// The redundancy depends on the state of the link:
//
//   - No image has lost a packet in the last 20 s: none.
//   - Losses: An image of k pieces gets about 2 + k/16 Reed-Solomon parity pieces, and an overdue piece is repeated
//     once. Confirmations take two connections.
//   - Full: none, because it would displace data.
//
// One congestion window covers both pools. While the link has a queue, the window behaves like one CUBIC flow. Without
// a queue, losses below 5% count as random and are ignored. Round trips count without the time for which a frame or its
// reply waits for the CPU, which the relay reports. Beside large frames, pings and small frames do not measure the
// queue, which they may pass. Every 5 s by the wall clock, all gateways that fill the link let its queue drain for one
// round trip, to measure the round trip without it. So keep the clocks synchronized to well within a round trip.
//
// On a link that is not full, the window follows the measured rate, so that a clip builds a queue of about two fifths
// of the round trip, and at least 20 ms. The pacing of clips fades while they meet no queue or loss.
package sitelink
