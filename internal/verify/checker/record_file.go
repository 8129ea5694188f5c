package checker

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// recordFile is a sequence of length-prefixed ClientEvent messages, plain or compressed.
type recordFile struct {
	name string
	data []byte
	// frames holds the blocks of a compressed file, once visitEvents has run.
	frames [][]byte
	// batches holds the events with notifications, in order, once joinEvents has run.
	batches []eventAddress
}

// eventAddress locates an event: the index of its file, above its offset.
type eventAddress uint64

const (
	offsetBitCount              = 44
	noEvent        eventAddress = math.MaxUint64
	// never is the return time of a call without a response, and always the invoke time of a
	// transaction without a call.
	never, always int64 = math.MaxInt64, math.MinInt64
)

// The field numbers that are read without decoding the whole message.
const (
	eventCallIDField        = 1
	eventTimeField          = 2
	eventRequestField       = 3
	eventResponseField      = 4
	eventAttemptCountField  = 5
	eventNotificationsField = 7
	responseErrorField      = 2
	responseTimestampField  = 3
	errorCodeField          = 1
)

// mapFiles maps the files into memory, so that they occupy the page cache and not the heap.
func mapFiles(paths []string) (files []recordFile, unmapFiles func(), err error) {
	unmapFiles = func() {
		for _, file := range files {
			_ = syscall.Munmap(file.data) // It fails only for an empty file, which is not mapped.
		}
	}
	for _, path := range paths {
		data, err := mapFile(path)
		if err != nil {
			unmapFiles()
			return nil, nil, fmt.Errorf("record file %s: %w", path, err)
		}
		files = append(files, recordFile{name: path, data: data})
	}
	return files, unmapFiles, nil
}

func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("mode %v is not that of a regular file", info.Mode())
	}
	if info.Size() == 0 {
		return nil, nil
	}
	return syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
}

func (f *recordFile) appendEvent(event *meridianv1.ClientEvent) error {
	size := event.SizeVT()
	f.data = slices.Grow(binary.AppendUvarint(f.data, uint64(size)), size)
	start := len(f.data)
	f.data = f.data[:start+size]
	_, err := event.MarshalToSizedBufferVT(f.data[start:])
	return err
}

// shallowMessage holds the top-level fields of a message whose numbers are below 8.
type shallowMessage struct {
	integers [8]uint64
	messages [8][]byte
}

func (m *shallowMessage) parse(data []byte) (isValid bool) {
	*m = shallowMessage{}
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeTag(data)
		if length < 0 {
			return false
		}
		data = data[length:]
		switch {
		case int(number) < len(m.integers) && wireType == protowire.VarintType:
			m.integers[number], length = protowire.ConsumeVarint(data)
		case int(number) < len(m.messages) && wireType == protowire.BytesType:
			m.messages[number], length = protowire.ConsumeBytes(data)
		default:
			length = protowire.ConsumeFieldValue(number, wireType, data)
		}
		if length < 0 {
			return false
		}
		data = data[length:]
	}
	return true
}

// eventVisitor receives an event's offset, its bytes with their length prefix, and its fields.
type eventVisitor func(offset int, encoded []byte, event *shallowMessage) error

// visitEvents calls visit with each whole event of the file.
func (f *recordFile) visitEvents(visit eventVisitor) (err error) {
	if isCompressed(f.data) {
		err = f.visitCompressedEvents(visit)
	} else {
		err = visitPlainEvents(f.data, 0, visit)
	}
	if err != nil {
		return fmt.Errorf("record file %s: %w", f.name, err)
	}
	return nil
}

// visitPlainEvents ignores a partial last event, which a client leaves if it dies during a write. In a
// preallocated file, zero bytes follow it.
func visitPlainEvents(data []byte, baseOffset int, visit eventVisitor) error {
	tail := len(data)
	for tail > 0 && data[tail-1] == 0 {
		tail--
	}
	var event shallowMessage
	for offset := 0; offset < tail; {
		encoded, length := protowire.ConsumeBytes(data[offset:])
		isValid := length > 0 && event.parse(encoded) &&
			((event.messages[eventRequestField] == nil) != (event.messages[eventResponseField] == nil) || event.messages[eventNotificationsField] != nil)
		if length < 0 && offset > 0 {
			break
		}
		if length > 0 && offset+length > tail && (!isValid || new(meridianv1.ClientEvent).UnmarshalVT(encoded) != nil) {
			break
		}
		if !isValid {
			return fmt.Errorf("no valid event at offset %d", baseOffset+offset)
		}
		if err := visit(baseOffset+offset, data[offset:offset+length], &event); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// joinEvents pairs each request event with its response event, and returns the calls in chunks.
func (f *recordFile) joinEvents(fileIndex int) ([][]call, error) {
	const chunkLength = 1024
	var chunks [][]call
	openCalls := map[uint64]*call{}
	err := f.visitEvents(func(offset int, _ []byte, event *shallowMessage) error {
		address := eventAddress(fileIndex<<offsetBitCount | offset)
		callID, eventTime := event.integers[eventCallIDField], int64(event.integers[eventTimeField])
		openCall, isOpen := openCalls[callID]
		switch isRequest := event.messages[eventRequestField] != nil; {
		case event.messages[eventNotificationsField] != nil:
			f.batches = append(f.batches, address)
		case isRequest && !isOpen:
			if len(chunks) == 0 || len(chunks[len(chunks)-1]) == chunkLength {
				chunks = append(chunks, make([]call, 0, chunkLength))
			}
			chunk := &chunks[len(chunks)-1]
			*chunk = append(*chunk, call{
				request: address, response: noEvent, invokeTime: eventTime, returnTime: never,
				code: uint16(meridianv1.Code_CODE_UNAVAILABLE),
			})
			openCalls[callID] = &(*chunk)[len(*chunk)-1]
		case !isRequest && isOpen:
			delete(openCalls, callID)
			if !openCall.setResponse(address, eventTime, event) {
				return fmt.Errorf("malformed response at offset %d", offset)
			}
		default:
			return fmt.Errorf("call ID %d at offset %d is reused or has no request", callID, offset)
		}
		return nil
	})
	return chunks, err
}

func (c *call) setResponse(address eventAddress, returnTime int64, event *shallowMessage) (isValid bool) {
	var response, failure shallowMessage
	if !response.parse(event.messages[eventResponseField]) || !failure.parse(response.messages[responseErrorField]) {
		return false
	}
	c.response, c.returnTime = address, returnTime
	c.timestamp = int64(response.integers[responseTimestampField])
	c.code = uint16(failure.integers[errorCodeField])
	// These codes describe only the last attempt, so an earlier attempt may have committed.
	isRetried := event.integers[eventAttemptCountField] > 1
	if code := meridianv1.Code(c.code); code == meridianv1.Code_CODE_UNAUTHENTICATED ||
		isRetried && code >= meridianv1.Code_CODE_PERMISSION_DENIED && code <= meridianv1.Code_CODE_REQUEST_ID_CONFLICT {
		c.code = uint16(meridianv1.Code_CODE_UNAVAILABLE)
	}
	return true
}
