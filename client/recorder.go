package client

import (
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

// The field numbers of ClientEvent.
const (
	eventCallIDField protowire.Number = iota + 1
	eventTimeField
	eventRequestField
	eventResponseField
	eventAttemptCountField
	eventRoleField
	eventNotificationsField
)

// Recorder writes the client record that `meridian verify` reads. Any number of clients may share one.
type Recorder struct {
	writer     io.Writer
	lastCallID atomic.Uint64
	err        atomic.Pointer[error]
}

// NewRecorder returns a recorder that writes to writer, which must be safe for concurrent use, as an
// os.File is. Each Write holds whole length-prefixed ClientEvent messages. A request's event is written
// before the request is sent, and a result's event before its handler runs.
func NewRecorder(writer io.Writer) *Recorder { return &Recorder{writer: writer} }

// Err returns the first error of the writer. After an error the record is incomplete.
func (r *Recorder) Err() error {
	if err := r.err.Load(); err != nil {
		return *err
	}
	return nil
}

// eventLog buffers the events of one client. Its methods do nothing if recorder is nil.
type eventLog struct {
	recorder *Recorder
	role     meridianv1.Role

	// writeMutex is held during a Write, so flushEvents returns only when all earlier events are written.
	writeMutex sync.Mutex
	spare      []byte

	mutex                   sync.Mutex
	buffer                  []byte
	lastCallID, callIDLimit uint64
}

// parseTokenRole returns the role that token claims, or ROLE_UNSPECIFIED if it is malformed.
func parseTokenRole(token string) meridianv1.Role {
	var credential meridianv1.Credential
	if claims, _, isWellFormed := wire.DecodeToken(token); !isWellFormed || credential.UnmarshalVT(claims) != nil {
		return meridianv1.Role_ROLE_UNSPECIFIED
	}
	return credential.Role
}

// recordRequest returns the call ID.
func (l *eventLog) recordRequest(unixNanoseconds int64, request []byte) uint64 {
	if l.recorder == nil {
		return 0
	}
	const reservedIDCount = 256 // Clients take IDs in blocks, so they rarely share a cache line.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lastCallID == l.callIDLimit {
		l.callIDLimit = l.recorder.lastCallID.Add(reservedIDCount)
		l.lastCallID = l.callIDLimit - reservedIDCount
	}
	l.lastCallID++
	l.appendEvent(l.lastCallID, unixNanoseconds, 0, eventRequestField, request)
	return l.lastCallID
}

func (l *eventLog) recordResults(unixNanoseconds int64, completions []completion) {
	if l.recorder == nil {
		return
	}
	l.mutex.Lock()
	for index := range completions {
		if done := &completions[index]; done.callID != 0 {
			l.appendEvent(done.callID, unixNanoseconds, done.result.AttemptCount, eventResponseField, done.result.Encoded)
		}
	}
	l.mutex.Unlock()
	l.flushEvents()
}

func (l *eventLog) recordNotifications(batch *meridianv1.NotificationBatch) {
	if l.recorder == nil {
		return
	}
	encoded, _ := batch.MarshalVT() // MarshalVT has no failure path for these messages.
	l.mutex.Lock()
	l.appendEvent(0, time.Now().UnixNano(), 0, eventNotificationsField, encoded)
	l.mutex.Unlock()
	l.flushEvents()
}

func (l *eventLog) appendEvent(callID uint64, unixNanoseconds int64, attemptCount int, field protowire.Number, message []byte) {
	var storage [48]byte
	header := wire.AppendVarintField(storage[:0], eventCallIDField, callID)
	header = wire.AppendVarintField(header, eventTimeField, uint64(unixNanoseconds))
	if field == eventRequestField {
		header = wire.AppendVarintField(header, eventRoleField, uint64(l.role))
	}
	if attemptCount != 0 {
		header = wire.AppendVarintField(header, eventAttemptCountField, uint64(attemptCount))
	}
	header = binary.AppendUvarint(protowire.AppendTag(header, field, protowire.BytesType), uint64(len(message)))
	l.buffer = append(append(binary.AppendUvarint(l.buffer, uint64(len(header)+len(message))), header...), message...)
}

func (l *eventLog) flushEvents() {
	if l.recorder == nil {
		return
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	events := l.buffer
	l.buffer = l.spare
	l.mutex.Unlock()
	if len(events) > 0 {
		if _, err := l.recorder.writer.Write(events); err != nil {
			writeErr := err
			l.recorder.err.CompareAndSwap(nil, &writeErr)
		}
	}
	l.spare = wire.ResetBuffer(events)
}
