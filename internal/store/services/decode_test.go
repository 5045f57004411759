package services

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// newDecodeRequest asks for the whole content, as a gateway does. A nil holder is lost.
func (c *testCluster) newDecodeRequest(holders []*testNode, sequence int) protocol.DecodeRequest {
	header, err := needle.ParseHeader(c.records[sequence], testSalt)
	require.NoError(c.t, err)
	span := header.Layout.LocateContent(needle.Span{Length: header.Layout.ContentLength})
	request := protocol.DecodeRequest{Read: protocol.ReadRequest{Needle: getKey(sequence), Offset: span.Offset, Length: span.Length}, Layout: &header.Layout}
	fragmentCount := max(len(holders), cluster.NarrowFragments)
	request.Holders, request.IsImpaired = make([]cluster.Endpoint, fragmentCount), make([]bool, fragmentCount)
	for fragment, holder := range holders {
		if holder != nil {
			request.Holders[fragment] = holder.endpoint
		}
	}
	return request
}

// sendDecode also fails if the reply differs from the record.
func (c *testCluster) sendDecode(parity *testNode, request protocol.DecodeRequest) error {
	data, _, err := rpc.CallRead(c.t.Context(), c.gateway, parity.endpoint, protocol.DecodeNeedle, request)
	defer data.Release()
	if read := request.Read; err == nil && !bytes.Equal(c.records[read.Needle.Sequence][read.Offset:][:read.Length], data.Bytes) {
		c.t.Errorf("decoded bytes of needle %s are wrong", read.Needle)
	}
	return err
}

func (c *testCluster) decodeNeedle(parity *testNode, holders []*testNode, sequence int) error {
	return c.sendDecode(parity, c.newDecodeRequest(holders, sequence))
}

func TestEveryNeedleDecodesWithAnyOtherHolderDead(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 100_000)
	holders := c.addStripe(siteA)
	dead := c.addNodes(siteA, 1)[0]
	dead.stop()
	stripe := holders[0].getShard().GetInfo().Stripe
	for sequence := range c.records {
		for second := range holders {
			for _, replacement := range []*testNode{nil, dead} {
				survivors := slices.Clone(holders)
				survivors[stripe.FindFragment(cluster.Sequence(sequence))], survivors[second] = replacement, replacement
				for _, parity := range survivors[4:] {
					if parity != replacement {
						require.NoError(t, c.decodeNeedle(parity, survivors, sequence))
					}
				}
			}
		}
	}
	require.Equal(t, errcode.Unavailable, errcode.GetCode(c.decodeNeedle(holders[4], []*testNode{nil, dead, holders[2], holders[3], holders[4], nil}, 0)))
}

func TestDecodeReadsFourTimesTheRange(t *testing.T) {
	c := newTestCluster(t)
	c.addRecord(1 << 20)
	c.generateRecords(40, 200_000)
	holders := c.addStripe(siteA)
	request := c.newDecodeRequest(holders, 0)
	span := request.Layout.LocateContent(needle.Span{Offset: 300_000, Length: 10})
	request.Read.Offset, request.Read.Length = span.Offset, span.Length
	require.NoError(t, c.sendDecode(holders[5], request))

	reads := make(chan int64, 100)
	for _, holder := range holders {
		holder.setHook(func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpRead {
				reads <- operation.Length
			}
			return nil
		})
	}
	require.NoError(t, c.sendDecode(holders[5], request))
	require.Len(t, reads, 4)
	for range 4 {
		require.EqualValues(t, span.Length, <-reads)
	}
}

func TestDecodeHedgesASlowHolderOnce(t *testing.T) {
	for _, slow := range []int{2, 4} {
		t.Run(fmt.Sprint("fragment ", slow), func(t *testing.T) {
			c := newTestCluster(t)
			c.config.DecodeHedgeDelay = units.Duration(time.Millisecond)
			c.generateRecords(40, 20_000)
			holders := c.addStripe(siteA)
			require.NoError(t, c.decodeNeedle(holders[4], []*testNode{nil, holders[1], holders[2], holders[3], holders[4], nil}, 0))
			holders[slow].hangDisk(vfs.OpRead)
			require.NoError(t, c.decodeNeedle(holders[4], holders, 0))
			require.Equal(t, 1, holders[4].readCounter("haystore_decode_hedges_total", ""))
		})
	}
}

func TestDecodeDoesNotReadFromAnImpairedHolder(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 20_000)
	holders := c.addStripe(siteA)
	holders[1].hangDisk(vfs.OpRead)
	request := c.newDecodeRequest(holders, 0)
	request.IsImpaired[1] = true
	require.NoError(t, c.sendDecode(holders[4], request))
}

// Failure kinds 7 and 13.
func TestDecodeAvoidsAndRepairsACorruptFragment(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 20_000)
	holders := c.addStripe(siteA)
	request := c.newDecodeRequest(holders, 0)
	request.IsImpaired[5] = true // else the spare replaces a busy holder, whose corruption is then not read
	for _, corrupt := range holders[1:5] {
		expected := corrupt.readArea()
		corrupt.flipAreaByte(100)
		require.NoError(t, c.sendDecode(holders[4], request))
		waittest.WaitUntil(t, "the copy is repaired", func() bool { return bytes.Equal(expected, corrupt.readArea()) })
	}
	holders[1].flipAreaByte(100)
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.decodeNeedle(holders[4], holders[:5], 0)))
}

func TestDecodeNeverMixesStripes(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 20_000)
	older := c.addStripe(siteA)
	c.deleteNeedles(20)
	newer := c.addStripe(siteA)
	request := c.newDecodeRequest([]*testNode{nil, newer[1], newer[2], older[3], older[4], older[5]}, 0)
	request.Layout = nil
	require.Equal(t, errcode.Unavailable, errcode.GetCode(c.sendDecode(older[4], request)))
}

func TestDecodeChecksTombstonesAfterItsReads(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 20_000)
	holders := c.addStripe(siteA)
	hung, resume := holders[1].hangDisk(vfs.OpRead)
	request, result := c.newDecodeRequest(holders, 0), make(chan error)
	go func() { result <- c.sendDecode(holders[4], request) }()
	<-hung
	c.deleteNeedles(0)
	resume()
	require.ErrorIs(t, <-result, errcode.ErrDeleted)
}

func TestDecodeRefusals(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 20_000)
	holders := c.addStripe(siteA)
	parity := holders[4]
	require.ErrorIs(t, c.decodeNeedle(holders[1], holders, 0), errcode.ErrNotHeld)
	for _, read := range []protocol.ReadRequest{{Offset: -1, Length: 1}, {Length: -1}, {Length: len(c.records[0]) + 1}, {Offset: 1 << 62, Length: 1 << 62}} {
		request := c.newDecodeRequest(holders, 0)
		read.Needle = getKey(0)
		request.Read = read
		require.Equal(t, errcode.Invalid, errcode.GetCode(c.sendDecode(parity, request)))
	}
	require.ErrorIs(t, c.sendDecode(parity, protocol.DecodeRequest{Read: protocol.ReadRequest{Needle: getKey(40), Length: 1}}), errcode.ErrNotHeld)

	c.mutex.Lock()
	c.isLeasing = false
	c.mutex.Unlock()
	require.ErrorIs(t, c.decodeNeedle(c.restartNode(parity), holders, 0), errcode.ErrNoLease)
}
