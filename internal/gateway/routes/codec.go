package routes

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	frameHeaderSize = 8
	// A route's ninth byte has stripeFlag, a stripe's data fragments beyond the fourth from widthShift on, and the disk count.
	stripeFlag = 0x80
	widthShift = 4
)

var (
	endian          = binary.LittleEndian
	errDamagedFrame = errors.New("frame is truncated or damaged")
)

// appendFrame appends one page of changes in the file's format.
func appendFrame(frames []byte, page protocol.FollowRoutesResponse) []byte {
	start := len(frames)
	frames = append(frames, make([]byte, frameHeaderSize)...)
	routes := page.Routes
	page.Routes, page.More = nil, false
	head, _ := cbor.Marshal(page) // the type holds nothing that can fail to encode
	frames = append(frames, head...)
	for _, route := range routes {
		disks := listRouteDisks(route)
		frames = append(endian.AppendUint64(frames, uint64(route.Volume)), byte(len(disks)))
		if route.Stripe != nil {
			frames[len(frames)-1] |= stripeFlag | byte(route.Stripe.GetWidth()-cluster.NarrowWidth)<<widthShift
			for _, bound := range route.Stripe.ListBounds() {
				frames = endian.AppendUint32(frames, uint32(bound))
			}
		}
		for _, disk := range disks {
			frames = endian.AppendUint64(frames, uint64(disk))
		}
	}
	body := frames[start+frameHeaderSize:]
	endian.PutUint32(frames[start:], uint32(len(body)))
	endian.PutUint32(frames[start+4:], needle.UpdateChecksum(0, body))
	return frames
}

// decodeFrameBody parses the bytes after a frame's header.
func decodeFrameBody(body []byte) (page protocol.FollowRoutesResponse, err error) {
	if body, err = cbor.UnmarshalFirst(body, &page); err != nil {
		return page, fmt.Errorf("%w: %w", errDamagedFrame, err)
	}
	const prefixSize = 9
	page.Routes = make([]cluster.Route, 0, len(body)/(prefixSize+8*cluster.ReplicasPerSite))
	disks := make([]cluster.DiskID, 0, len(body)/8)
	for len(body) >= prefixSize {
		route := cluster.Route{Volume: cluster.VolumeID(endian.Uint64(body))}
		isStripe, diskCount := body[8]&stripeFlag != 0, int(body[8]%(1<<widthShift))
		width := cluster.NarrowWidth + int(body[8]&^stripeFlag>>widthShift)
		body = body[prefixSize:]
		if isStripe {
			boundsSize := 4 * (width + 1)
			if len(body) < boundsSize || width > cluster.WideWidth {
				return page, errDamagedFrame
			}
			route.Stripe = &cluster.Stripe{}
			for index := range width + 1 {
				route.Stripe.Bounds[index] = cluster.Sequence(endian.Uint32(body[4*index:]))
			}
			body = body[boundsSize:]
		}
		if len(body) < 8*diskCount {
			return page, errDamagedFrame
		}
		for range diskCount {
			disks, body = append(disks, cluster.DiskID(endian.Uint64(body))), body[8:]
		}
		route.Disks = disks[len(disks)-diskCount:]
		page.Routes = append(page.Routes, route)
	}
	if len(body) > 0 {
		return page, errDamagedFrame
	}
	return page, nil
}
