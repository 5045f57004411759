package sitelink

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/mipic/haystore/internal/socket"
)

// A datagram is a part of a block, or the acknowledgement of a whole one:
//
//	block (4) | block length (4) | index (1) | content
//	block (4) | zero (4) | lost datagrams (1)
const (
	datagramHeaderSize  = 9
	maxDatagramContent  = 1400
	initialBlockTimeout = 300 * time.Millisecond
)

// udpConn is a reliable byte stream over datagrams. Each write is a block with its own parity. The Sender's window
// is its only congestion control.
type udpConn struct {
	datagrams net.Conn
	received  chan []byte
	unread    []byte

	mutex          sync.Mutex
	nextBlock      uint32
	unacknowledged map[uint32]time.Time
	roundTrip      time.Duration
	lossCount      int
	lossAt         time.Time
}

func newUDPConn(datagrams net.Conn) *udpConn {
	c := &udpConn{datagrams: datagrams, received: make(chan []byte, 1024), unacknowledged: map[uint32]time.Time{}}
	go c.receiveDatagrams()
	return c
}

var blockCoders sync.Map

func describeBlock(length int) (dataCount, parityCount int, coder reedsolomon.Encoder) {
	dataCount = (length + maxDatagramContent - 1) / maxDatagramContent
	parityCount = min(dataCount, 2) + dataCount/16
	cached, exists := blockCoders.Load(dataCount)
	if !exists {
		cached, _ = reedsolomon.New(dataCount, parityCount,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		blockCoders.Store(dataCount, cached)
	}
	return dataCount, parityCount, cached.(reedsolomon.Encoder)
}

func (c *udpConn) sendDatagram(block uint32, length, index int, content []byte) error {
	datagram := binary.LittleEndian.AppendUint32(make([]byte, 0, datagramHeaderSize+len(content)), block)
	_, err := c.datagrams.Write(append(append(binary.LittleEndian.AppendUint32(datagram, uint32(length)), byte(index)), content...))
	return err
}

func (c *udpConn) WriteBuffers(buffers ...[]byte) error {
	content := slices.Concat(buffers...)
	dataCount, _, coder := describeBlock(len(content))
	parts, _ := coder.Split(content)
	c.mutex.Lock()
	block, timeout, isLossy := c.nextBlock, initialBlockTimeout, time.Since(c.lossAt) < lossMemory
	if c.nextBlock, c.unacknowledged[block] = block+1, time.Now(); c.roundTrip > 0 {
		timeout = c.roundTrip*3/2 + 20*time.Millisecond
	}
	c.mutex.Unlock()
	if !isLossy && dataCount > 1 {
		time.AfterFunc(timeout, func() { c.retransmitBlock(block, len(content), parts, 2*timeout) })
		return c.sendParts(block, len(content), parts[:dataCount])
	}
	c.retransmitBlock(block, len(content), parts, timeout)
	return nil
}

func (c *udpConn) sendParts(block uint32, length int, parts [][]byte) (err error) {
	for index := 0; index < len(parts) && err == nil; index++ {
		err = c.sendDatagram(block, length, index, parts[index])
	}
	return err
}

// retransmitBlock sends a block with its parity until it is acknowledged.
func (c *udpConn) retransmitBlock(block uint32, length int, parts [][]byte, timeout time.Duration) {
	c.mutex.Lock()
	_, isUnacknowledged := c.unacknowledged[block]
	c.mutex.Unlock()
	if _, _, coder := describeBlock(length); isUnacknowledged && coder.Encode(parts) == nil && c.sendParts(block, length, parts) == nil {
		time.AfterFunc(timeout, func() { c.retransmitBlock(block, length, parts, 2*timeout) })
	}
}

type inboundBlock struct {
	parts                            [][]byte
	length, missingCount, extraCount int
}

func (c *udpConn) receiveDatagrams() {
	defer close(c.received)
	blocks, nextBlock := map[uint32]*inboundBlock{}, uint32(0)
	for {
		datagram := make([]byte, datagramHeaderSize+maxDatagramContent)
		size, err := c.datagrams.Read(datagram)
		if err != nil || size < datagramHeaderSize {
			return
		}
		number, length, index := binary.LittleEndian.Uint32(datagram), int(binary.LittleEndian.Uint32(datagram[4:])), int(datagram[8])
		if length == 0 {
			c.recordAcknowledgement(number, index)
			continue
		} else if length > frameHeaderSize+maxPiecesPerFrame*maxPieceBytes {
			return
		}
		dataCount, parityCount, coder := describeBlock(length)
		block := blocks[number]
		if number < nextBlock || block != nil && block.missingCount == 0 {
			if index < 2 {
				_ = c.sendDatagram(number, 0, 0, nil)
			}
			continue
		} else if block == nil {
			block = &inboundBlock{parts: make([][]byte, dataCount+parityCount), length: length, missingCount: dataCount}
			blocks[number] = block
		}
		if index >= len(block.parts) || block.parts[index] != nil {
			block.extraCount = 1
			continue
		}
		block.parts[index] = datagram[datagramHeaderSize:size]
		if block.missingCount--; block.missingCount > 0 {
			continue
		}
		if coder.ReconstructData(block.parts) != nil {
			return
		}
		block.parts = block.parts[:dataCount]
		_ = c.sendDatagram(number, 0, max(index+1-dataCount, block.extraCount), nil)
		for next := blocks[nextBlock]; next != nil && next.missingCount == 0; next = blocks[nextBlock] {
			c.received <- slices.Concat(next.parts...)[:next.length]
			delete(blocks, nextBlock)
			nextBlock++
		}
	}
}

func (c *udpConn) recordAcknowledgement(block uint32, lossCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sentAt, exists := c.unacknowledged[block]; exists && c.roundTrip == 0 {
		c.roundTrip = time.Since(sentAt)
	} else if exists {
		c.roundTrip += (time.Since(sentAt) - c.roundTrip) / 8
	}
	delete(c.unacknowledged, block)
	if c.lossCount += lossCount; lossCount > 0 {
		c.lossAt = time.Now()
	}
}

func (c *udpConn) Read(destination []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.unread = <-c.received; c.unread == nil {
			return 0, io.EOF
		}
	}
	count := copy(destination, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *udpConn) GetSendState() socket.SendState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return socket.SendState{WindowBytes: 1 << 30, IdleWindowBytes: 1 << 30, LossCount: c.lossCount}
}

func (c *udpConn) Close() error { return c.datagrams.Close() }
