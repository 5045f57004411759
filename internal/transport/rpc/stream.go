package rpc

import (
	"bufio"
	"crypto/tls"
	"io"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/socket"
)

// Stream is an authenticated connection whose bytes are under TLS or checksums. One goroutine may read while another writes.
type Stream struct {
	socket *socket.Conn
	reader *bufio.Reader
	// encrypted and batcher are nil on a plaintext stream.
	encrypted *tls.Conn
	batcher   *batchingSocket
	// encoder and pieces serve the writes of a plaintext stream.
	encoder recordEncoder
	pieces  [][]byte
	// unreadFrame and interrupted serve performRoundTrip.
	unreadFrame io.LimitedReader
	interrupted chan struct{}
	// cancelClose undoes closeAtEnd, or is nil.
	cancelClose func() bool
}

var expiredDeadline = time.Unix(1, 0)

// smallReadSize holds a frame's header and a typical message. Longer reads bypass the buffer.
const smallReadSize = 512

// maxJoinedSize is the length up to which a copy costs less than another TLS record.
const maxJoinedSize = 4 << 10

func newPlainStream(conn *socket.Conn) *Stream {
	records := &recordReader{source: bufio.NewReaderSize(conn, smallReadSize)}
	return &Stream{socket: conn, reader: bufio.NewReaderSize(records, smallReadSize), interrupted: make(chan struct{})}
}

func newEncryptedStream(batcher *batchingSocket, encrypted *tls.Conn) *Stream {
	return &Stream{
		socket: batcher.Conn, reader: bufio.NewReaderSize(encrypted, smallReadSize),
		encrypted: encrypted, batcher: batcher, interrupted: make(chan struct{}),
	}
}

// getProtocol returns the negotiated ALPN name.
func (s *Stream) getProtocol() string {
	if s.encrypted == nil {
		return protocolPlain
	}
	return s.encrypted.ConnectionState().NegotiatedProtocol
}

func (s *Stream) Read(destination []byte) (int, error) { return s.reader.Read(destination) }

func (s *Stream) Write(source []byte) (int, error) {
	if err := s.WriteBuffers(source); err != nil {
		return 0, err
	}
	return len(source), nil
}

// WriteBuffers writes the buffers in order with as few system calls as possible.
func (s *Stream) WriteBuffers(buffers ...[]byte) error {
	if s.encrypted == nil {
		s.pieces = s.encoder.appendRecords(s.pieces[:0], buffers)
		defer clear(s.pieces)
		_, err := s.socket.WritePieces(s.pieces)
		return err
	}
	s.batcher.beginBatch()
	err := s.encryptBuffers(buffers)
	if flushErr := s.batcher.endBatch(); err == nil {
		err = flushErr
	}
	return err
}

// encryptBuffers joins adjacent small buffers, each of which would otherwise be a TLS record.
func (s *Stream) encryptBuffers(buffers [][]byte) (err error) {
	joined := buffer.Get(maxJoinedSize)
	defer joined.Release()
	for len(buffers) > 0 && err == nil {
		data := joined.Bytes[:0]
		for ; len(buffers) > 0 && len(data)+len(buffers[0]) <= maxJoinedSize; buffers = buffers[1:] {
			data = append(data, buffers[0]...)
		}
		if len(data) == 0 && len(buffers) > 0 {
			data, buffers = buffers[0], buffers[1:]
		}
		_, err = s.encrypted.Write(data)
	}
	return err
}

// SetDeadline bounds current and future reads and writes. The stream is unusable after a timeout.
func (s *Stream) SetDeadline(deadline time.Time) error { return s.socket.SetDeadline(deadline) }

// Close closes the socket without blocking, and interrupts reads and writes.
func (s *Stream) Close() error {
	if s.cancelClose != nil {
		s.cancelClose()
	}
	return s.socket.Close()
}

// batchSize is how many bytes of TLS records one system call writes.
const batchSize = 256 << 10

// batchingSocket lies below TLS, which would otherwise make one system call per 16 KiB record.
type batchingSocket struct {
	*socket.Conn
	// mutex is needed because TLS also writes, in reply to key updates and errors, from the reading goroutine.
	mutex   sync.Mutex
	batch   buffer.Ref // empty outside a batch
	pending int
}

func (b *batchingSocket) beginBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch = buffer.Get(batchSize)
}

func (b *batchingSocket) endBatch() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := b.flushLocked()
	b.batch.Release()
	b.batch = buffer.Ref{}
	return err
}

func (b *batchingSocket) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(record) > len(b.batch.Bytes)-b.pending {
		if err := b.flushLocked(); err != nil {
			return 0, err
		}
	}
	if len(record) > len(b.batch.Bytes) {
		return b.Conn.Write(record)
	}
	b.pending += copy(b.batch.Bytes[b.pending:], record)
	return len(record), nil
}

func (b *batchingSocket) flushLocked() error {
	if b.pending == 0 {
		return nil
	}
	_, err := b.Conn.Write(b.batch.Bytes[:b.pending])
	b.pending = 0
	return err
}
