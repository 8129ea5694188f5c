package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	maxTokenlessMessageBytes = 1 << 10
	// maxUnsentUnaryBytes bounds the small responses of a connection, which no budget refuses.
	maxUnsentUnaryBytes = 32 << 20
)

// messageReader is the part of grpc-go's transport stream that reads a message in pieces. ServerStream.RecvMsg buffers a whole
// message before its caller learns the size.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// grpcCall is a call or a stream whose token was checked before any of its input was read. It passes no message in either
// direction once the credential is revoked, and charges its input as that arrives.
type grpcCall struct {
	grpc.ServerStream
	gateway       *Gateway
	ctx           context.Context
	cancel        context.CancelCauseFunc
	input         inputCharge
	isSingleInput bool
	buffer        []byte
	// freedPartCount counts the parts of its unsentMessages that gRPC has written.
	freedPartCount atomic.Int64
}

// newGRPCHandler returns the handler of a method, which calls serve for an authorized caller.
func (g *Gateway) newGRPCHandler(fullMethodName string, isSingleInput bool, serve func(server any, call *grpcCall) error) grpc.StreamHandler {
	return func(server any, stream grpc.ServerStream) error {
		connection := getConnection(stream.Context())
		token := parseBearerToken(strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ","))
		ctx, release, failure := g.authorizeToken(stream.Context(), connection, token, g.methodRoles[fullMethodName])
		if connection.countTokenlessCall(); failure != nil {
			return convertToStatus(failure)
		}
		defer release()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		return serve(server, &grpcCall{ServerStream: stream, gateway: g, ctx: ctx, cancel: cancel, input: inputCharge{gateway: g, ctx: ctx}, isSingleInput: isSingleInput})
	}
}

// serveStream returns when the call's context ends, which also interrupts a handler that waits for its caller.
func (c *grpcCall) serveStream(server any, handler grpc.StreamHandler) error {
	result := make(chan error, 1)
	go func() { result <- handler(server, c) }()
	select {
	case err := <-result:
		if c.ctx.Err() == nil || err == nil {
			return err
		}
	case <-c.ctx.Done():
	}
	return c.checkContext()
}

func (c *grpcCall) serveUnary(server any, handler grpc.MethodHandler) error {
	response, err := handler(server, c.ctx, c.RecvMsg, nil)
	if err != nil {
		return err
	}
	encoded, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return err
	}
	defer encoded.Free()
	return c.sendUnary(encoded.Materialize())
}

// serveLedgerCall passes the request and the response on in their encodings, as a stream does.
func (c *grpcCall) serveLedgerCall() error {
	request, err := c.Receive()
	if err != nil {
		return err
	}
	if getConnection(c.ctx).unsentBytes.Load() > maxUnsentUnaryBytes {
		return c.sendUnary(appendTag(unreadOutputResponse, peekTag(request)))
	}
	return c.sendUnary(c.gateway.executeRequest(c.ctx, request))
}

// sendUnary charges response until gRPC has written it, which may be long after the handler has returned.
func (c *grpcCall) sendUnary(response []byte) error {
	if mem.IsBelowBufferPoolingThreshold(len(response)) {
		return c.ServerStream.SendMsg(mem.BufferSlice{mem.SliceBuffer(response)})
	}
	message := c.gateway.newUnsentMessage(c.ctx, len(response))
	c.gateway.unsent.chargeMessage(message)
	return c.sendMessage(message, response, func() {})
}

func (c *grpcCall) Context() context.Context { return c.ctx }

// checkContext returns the status of a call whose context has ended, or nil.
func (c *grpcCall) checkContext() error {
	cause := context.Cause(c.ctx)
	if errors.Is(cause, auth.ErrUnauthenticated) || errors.Is(cause, auth.ErrUncertainTime) || errors.Is(cause, errTooManyPausedStreams) {
		return convertToStatus(describeInterruption(cause))
	}
	return status.FromContextError(c.ctx.Err()).Err()
}

func (c *grpcCall) SendMsg(message any) error {
	if err := c.checkContext(); err != nil {
		return err
	}
	// A generated handler, such as that of reflection, reads nothing while it sends.
	if _, isGenerated := message.(proto.Message); isGenerated && !c.isSingleInput {
		defer c.gateway.pauseStream(c.ctx, c.cancel)()
	}
	return c.ServerStream.SendMsg(message)
}

// Send implements wire.Stream. gRPC queues a message of any size, so Send waits until a large one is written, which keeps
// it in the exchange's charge. gRPC also keeps it after the stream has ended.
func (c *grpcCall) Send(batch []byte) error {
	pool := mem.DefaultBufferPool()
	if len(batch) < admission.SmallOutputBytes {
		return c.SendMsg(mem.BufferSlice{mem.Copy(batch, pool)})
	}
	if err := c.checkContext(); err != nil {
		return err
	}
	message, buffer := c.gateway.newUnsentMessage(c.ctx, len(batch)), pool.Get(len(batch))
	copy(*buffer, batch)
	if err := c.sendMessage(message, *buffer, func() { pool.Put(buffer) }); err != nil {
		return err
	}
	select {
	case <-message.released:
		return nil
	case <-c.ctx.Done():
		c.gateway.unsent.chargeMessage(message)
		return c.checkContext()
	}
}

func (c *grpcCall) RecvMsg(value any) error {
	encoded, err := c.Receive()
	if err != nil {
		return err
	}
	message := value.(proto.Message)
	decodedBytes, failure := getLayout(message).inspectMessage(encoded)
	if failure == nil {
		failure = describeInterruption(c.input.setSize(len(encoded) + decodedBytes))
	}
	if failure != nil {
		return convertToStatus(failure)
	}
	if err := (wire.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, message); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode request: %v", err)
	}
	return nil
}

// Receive implements wire.Stream.
func (c *grpcCall) Receive() ([]byte, error) {
	reader, isReader := grpc.ServerTransportStreamFromContext(c.ctx).(messageReader)
	if !isReader {
		return nil, status.Error(codes.Internal, "the transport stream of this version of grpc-go is no messageReader")
	}
	c.buffer = wire.ResetBuffer(c.buffer)
	_ = c.input.setSize(0) // Only an increase can fail.
	var header [5]byte
	err := reader.ReadMessageHeader(header[:])
	if err == nil {
		err = c.readMessage(reader, header[0] != 0, int64(binary.BigEndian.Uint32(header[1:])))
	} else if c.isSingleInput && errors.Is(err, io.EOF) {
		err = status.Error(codes.Internal, "the call has no request message")
	}
	if err == nil && c.isSingleInput && !errors.Is(reader.ReadMessageHeader(header[:]), io.EOF) {
		err = status.Error(codes.Internal, "the call does not end after its request message")
	}
	if interruption := c.checkContext(); interruption != nil {
		return nil, interruption
	}
	return c.buffer, err
}

func (c *grpcCall) readMessage(reader messageReader, isCompressed bool, sizeBytes int64) error {
	limitBytes := int64(wire.MaxRequestBatchBytes)
	if auth.GetCredential(c.ctx) == nil {
		limitBytes = maxTokenlessMessageBytes
	}
	if isCompressed {
		return status.Error(codes.Unimplemented, "the message is compressed, expected the encoding identity")
	}
	if sizeBytes > limitBytes {
		return status.Errorf(codes.ResourceExhausted, "the message has %d bytes, limit %d", sizeBytes, limitBytes)
	}
	for len(c.buffer) < int(sizeBytes) {
		partBytes := min(int(sizeBytes)-len(c.buffer), inputPartBytes)
		if err := c.input.setSize(len(c.buffer) + partBytes); err != nil {
			return convertToStatus(describeInterruption(err))
		}
		part, err := reader.Read(partBytes)
		if err != nil {
			return status.Errorf(codes.Internal, "read a message of %d bytes: %v", sizeBytes, err)
		}
		for _, buffer := range part {
			c.buffer = append(c.buffer, buffer.ReadOnlyData()...)
		}
		part.Free()
	}
	return nil
}

// appendTag returns a copy of an encoded Response, with tag.
func appendTag(response []byte, tag uint64) []byte {
	return wire.AppendVarintField(response[:len(response):len(response)], tagField, tag)
}

func encodeTaggedFailure(tag uint64, failure *meridianv1.Error) []byte {
	return encodeResponse(&meridianv1.Response{Tag: tag, Error: failure})
}
