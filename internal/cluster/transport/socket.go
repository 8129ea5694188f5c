package transport

import (
	"net"
	"sync"
	"syscall"

	"github.com/dovetailforge/meridian/api/wire"
)

const (
	minReadBufferBytes = 1 << 10
	maxReadBufferBytes = 256 << 10
	flushBytes         = 256 << 10
)

var writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// bufferedSocket lies between TLS and TCP, where crypto/tls would make a system call for each 16 KiB
// record. Its read buffer grows with the traffic, and it holds a write buffer only during a batch,
// so a thousand quiet connections use little memory.
type bufferedSocket struct {
	net.Conn
	// raw may be nil.
	raw syscall.RawConn
	// onRead is called whenever bytes arrive.
	onRead     func()
	readBuffer []byte
	unread     []byte
	// readFilled is set if the last system call filled readBuffer.
	readFilled bool

	// writeMutex is needed because crypto/tls may send an alert from the reading goroutine.
	writeMutex sync.Mutex
	// batch is not nil from startBatch until it is finished. With canWait, a large one is sent in parts.
	batch   *[]byte
	canWait bool
}

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.readBuffer == nil || s.readFilled && len(s.readBuffer) < maxReadBufferBytes {
			s.readBuffer = make([]byte, max(minReadBufferBytes, 2*len(s.readBuffer)))
		}
		length, err := s.Conn.Read(s.readBuffer)
		if length == 0 {
			return 0, err
		}
		s.unread, s.readFilled = s.readBuffer[:length], length == len(s.readBuffer)
		s.onRead()
	}
	length := copy(destination, s.unread)
	s.unread = s.unread[length:]
	return length, nil
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	if *s.batch = append(*s.batch, data...); len(*s.batch) < flushBytes || !s.canWait {
		return len(data), nil
	}
	return len(data), s.flushBatch()
}

// startBatch buffers all writes until the batch is finished. Unless canWait is true, they never wait for the socket.
func (s *bufferedSocket) startBatch(canWait bool) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch, s.canWait = writeBufferPool.Get().(*[]byte), canWait
}

func (s *bufferedSocket) hasBatch() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.batch != nil
}

// finishBatch sends the batch, if there is one.
func (s *bufferedSocket) finishBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return nil
	}
	err := s.flushBatch()
	s.releaseBatch()
	return err
}

// tryFinishBatch sends what the socket accepts at once, and reports whether that was all. Otherwise finishBatch must send
// the rest, and reports any error.
func (s *bufferedSocket) tryFinishBatch() (isFinished bool) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	sentBytes := 0
	if s.raw != nil {
		_ = s.raw.Write(func(descriptor uintptr) bool {
			sentBytes, _ = wire.SendToSocket(int(descriptor), *s.batch)
			return true
		})
	}
	if *s.batch = append((*s.batch)[:0], (*s.batch)[sentBytes:]...); len(*s.batch) > 0 {
		return false
	}
	s.releaseBatch()
	return true
}

func (s *bufferedSocket) releaseBatch() {
	writeBufferPool.Put(s.batch)
	s.batch = nil
}

func (s *bufferedSocket) flushBatch() (err error) {
	if len(*s.batch) > 0 {
		_, err = s.Conn.Write(*s.batch)
		*s.batch = (*s.batch)[:0]
	}
	return err
}
