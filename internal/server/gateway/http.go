package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	maxJSONBodyBytes     = 8 << 20
	idempotencyKeyHeader = "Idempotency-Key"
	// responseEndDelay is the time for the server to end a response after its handler has returned.
	responseEndDelay = 50 * time.Millisecond
)

var jsonEncoding = protojson.MarshalOptions{UseProtoNames: true}

func (g *Gateway) initializeHTTP() {
	g.Handle("POST /v1/call", meridianv1.Role_ROLE_READER, http.HandlerFunc(g.handleCall))
	g.Handle("POST /v1/feed", meridianv1.Role_ROLE_READER, http.HandlerFunc(g.handleFeed))
	g.Handle("POST /v1/notifications", meridianv1.Role_ROLE_READER, http.HandlerFunc(g.handleNotifications))
	g.Handle("GET /healthz", RolePublic, http.HandlerFunc(g.handleHealth))
}

// Handle serves an http.ServeMux pattern to callers whose bearer token has role. The request's context
// carries the credential, and ends when that is revoked.
func (g *Gateway) Handle(pattern string, role meridianv1.Role, handler http.Handler) {
	g.httpRoutes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		g.serveAuthorized(role, handler, writer, request)
	})
}

func (g *Gateway) serveAuthorized(role meridianv1.Role, handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	ctx, release, failure := g.authorizeToken(request.Context(), getConnection(request.Context()), parseBearerToken(request.Header.Get("Authorization")), role)
	if failure != nil {
		if request.ProtoMajor == 1 && (request.ContentLength < 0 || request.ContentLength > smallInputBytes) {
			writer.Header().Set("Connection", "close") // The server would otherwise read the body before it answers.
		}
		writeFailure(writer, failure)
		return
	}
	defer release()
	handler.ServeHTTP(writer, request.WithContext(ctx))
}

func (g *Gateway) handleHealth(writer http.ResponseWriter, request *http.Request) {
	if !getConnection(request.Context()).hasToken.Load() {
		writer.Header().Set("Connection", "close") // Options.TokenTimeout could otherwise interrupt a later check.
	}
	if err := g.verifyHealth(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(writer, "ok\n")
}

func (g *Gateway) handleCall(writer http.ResponseWriter, httpRequest *http.Request) {
	request := &meridianv1.Request{}
	failure := g.readJSON(writer, httpRequest, request)
	if key := httpRequest.Header.Get(idempotencyKeyHeader); failure == nil && key != "" {
		failure = applyIdempotencyKey(request, key)
	}
	response := &meridianv1.Response{Tag: request.Tag, Error: failure}
	if failure == nil {
		encoded, _ := request.MarshalVT() // MarshalVT has no failure path for these messages.
		ctx, endCall := context.WithCancel(httpRequest.Context())
		encoded = g.executeRequest(ctx, encoded)
		if len(encoded) >= flushOutputBytes {
			message := g.newUnsentMessage(ctx, len(encoded))
			g.unsent.chargeMessage(message)
			defer message.markReleased()
			writer = progressWriter{writer, messagePartBytes, message.recordProgress}
		}
		endCall() // This ends the call's own charge, which has no timeout.
		if err := response.UnmarshalVT(encoded); err != nil {
			response = &meridianv1.Response{Tag: request.Tag, Error: newFailure(meridianv1.Code_CODE_UNAVAILABLE, "decode the shard's answer: %v", err)}
		}
	}
	writeJSON(writer, response)
}

// applyIdempotencyKey sets the request ID from a UUID in text form, since JSON would need base64.
func applyIdempotencyKey(request *meridianv1.Request, key string) *meridianv1.Error {
	var requestID *[]byte
	switch body := request.Body.(type) {
	case *meridianv1.Request_Action:
		requestID = &body.Action.RequestId
	case *meridianv1.Request_ResolveRequest:
		requestID = &body.ResolveRequest.RequestId
	case *meridianv1.Request_OpenSession:
		requestID = &body.OpenSession.RequestId
	case *meridianv1.Request_GetTransaction:
		requestID = &body.GetTransaction.RequestId
	default:
		return nil
	}
	parsed, err := uuid.Parse(key)
	if err != nil {
		return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "header %s is %.64q, expected a UUID", idempotencyKeyHeader, key)
	}
	if len(*requestID) > 0 && !bytes.Equal(*requestID, parsed[:]) {
		return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "header %s is %s, which differs from request_id", idempotencyKeyHeader, parsed)
	}
	*requestID = parsed[:]
	return nil
}

func (g *Gateway) handleFeed(writer http.ResponseWriter, httpRequest *http.Request) {
	serveJSONStream(g, writer, httpRequest, &meridianv1.FeedRequest{}, g.serveFeed)
}

// serveJSONStream decodes request, and writes each batch of serve on a line. A stream that fails ends with a line that has only an error.
func serveJSONStream[Request, Batch proto.Message](
	g *Gateway, writer http.ResponseWriter, httpRequest *http.Request, request Request,
	serve func(ctx context.Context, request Request, send func(batch Batch, reportProgress func()) error, interruptSend func()) *meridianv1.Error,
) {
	hasOutput := false
	failure := g.readJSON(writer, httpRequest, request)
	if failure == nil {
		g.reportingCount.Add(1)
		defer func() { time.AfterFunc(responseEndDelay, func() { g.reportingCount.Add(-1) }) }()
		writer.Header().Set("Content-Type", "application/x-ndjson")
		// nginx would otherwise hold back the records until its buffer is full.
		writer.Header().Set("X-Accel-Buffering", "no")
		controller := http.NewResponseController(writer)
		failure = serve(httpRequest.Context(), request, func(batch Batch, reportProgress func()) error {
			hasOutput = true
			output := progressWriter{writer, recordPartBytes, reportProgress}
			if feedBatch, isFeed := any(batch).(*meridianv1.FeedBatch); isFeed {
				return errors.Join(writeFeedLine(output, feedBatch), controller.Flush())
			}
			return errors.Join(writeJSONLine(output, batch), controller.Flush())
		}, func() { _ = controller.SetWriteDeadline(time.Now().Add(closeWriteTimeout)) })
	}
	if failure != nil && hasOutput {
		_ = writeJSONLine(writer, &meridianv1.Response{Error: failure})
		_ = http.NewResponseController(writer).Flush()
	} else if failure != nil {
		writeFailure(writer, failure)
	}
}

func (g *Gateway) newJSONHandler(method grpc.MethodHandler, implementation any) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var failure *meridianv1.Error
		response, err := method(implementation, request.Context(), func(message any) error {
			failure = g.readJSON(writer, request, message.(proto.Message))
			return convertToStatus(failure)
		}, nil)
		switch {
		case failure != nil:
			writeFailure(writer, failure)
		case err != nil:
			writeFailure(writer, convertFromStatus(status.Convert(err)))
		default:
			writeJSON(writer, response.(proto.Message))
		}
	}
}

func convertFromStatus(grpcStatus *status.Status) *meridianv1.Error {
	code := meridianv1.Code_CODE_UNAVAILABLE
	switch grpcStatus.Code() {
	case codes.InvalidArgument, codes.OutOfRange:
		code = meridianv1.Code_CODE_INVALID_ARGUMENT
	case codes.NotFound:
		code = meridianv1.Code_CODE_NOT_FOUND
	case codes.PermissionDenied:
		code = meridianv1.Code_CODE_PERMISSION_DENIED
	case codes.FailedPrecondition, codes.AlreadyExists:
		code = meridianv1.Code_CODE_PRECONDITION_FAILED
	}
	return newFailure(code, "%s", grpcStatus.Message())
}

// readJSON decodes the request body into message. An empty body leaves it empty. It fails if the credential was revoked meanwhile.
func (g *Gateway) readJSON(writer http.ResponseWriter, request *http.Request, message proto.Message) *meridianv1.Error {
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(httpReadTimeout))
	input := &chargedReader{inputCharge: inputCharge{gateway: g, ctx: request.Context()}, source: http.MaxBytesReader(writer, request.Body, maxJSONBodyBytes)}
	body, err := io.ReadAll(input)
	if err == nil {
		_ = controller.SetReadDeadline(time.Time{}) // After an error it limits the server's read of the remainder.
	}
	if cause := context.Cause(request.Context()); cause != nil && (err == nil || errors.Is(cause, auth.ErrUnauthenticated)) {
		return describeInterruption(cause)
	}
	decodedBytes, failure := inspectJSON(body)
	if err == nil && failure != nil {
		return failure
	} else if err == nil {
		err = input.setSize(len(body) + decodedBytes)
	}
	if errors.Is(err, errInputBudget) {
		return describeInterruption(err)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED, "the body exceeds the limit of %d bytes", maxJSONBodyBytes)
	}
	if err == nil && !utf8.Valid(body) {
		return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "the JSON body is not valid UTF-8")
	}
	if body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff"))); err == nil && len(body) > 0 {
		err = protojson.Unmarshal(body, message)
	}
	if err != nil {
		return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "read the JSON body: %.500v", err)
	}
	return nil
}

func writeFailure(writer http.ResponseWriter, failure *meridianv1.Error) {
	writeJSON(writer, &meridianv1.Response{Error: failure})
}

func writeJSON(writer http.ResponseWriter, message proto.Message) {
	writer.Header().Set("Content-Type", "application/json")
	if response, isResponse := message.(*meridianv1.Response); isResponse && response.Error != nil {
		if delay := cmp.Or(response.Error.RetryAfterMs, routing.GetRetryAfterMs(response.Error.Code)); delay != 0 {
			writer.Header().Set("Retry-After", strconv.Itoa(int((delay+999)/1000)))
		}
		if response.Error.Code == meridianv1.Code_CODE_UNAUTHENTICATED {
			writer.Header().Set("WWW-Authenticate", "Bearer")
		}
		writer.WriteHeader(getHTTPStatus(response.Error.Code))
	}
	_ = writeJSONLine(writer, message) // The caller has gone, and nobody else needs the error.
}

func writeJSONLine(writer io.Writer, message proto.Message) error {
	encoded, err := jsonEncoding.Marshal(message)
	if err == nil {
		_, err = writer.Write(append(encoded, '\n'))
	}
	return err
}

// getHTTPStatus returns a 5xx status exactly for the codes that leave the outcome unknown.
func getHTTPStatus(code meridianv1.Code) int {
	switch code {
	case meridianv1.Code_CODE_INVALID_ARGUMENT, meridianv1.Code_CODE_LIMIT_EXCEEDED:
		return http.StatusBadRequest
	case meridianv1.Code_CODE_UNAUTHENTICATED:
		return http.StatusUnauthorized
	case meridianv1.Code_CODE_PERMISSION_DENIED:
		return http.StatusForbidden
	case meridianv1.Code_CODE_QUOTA_EXCEEDED:
		return http.StatusTooManyRequests
	case meridianv1.Code_CODE_NOT_FOUND:
		return http.StatusNotFound
	case meridianv1.Code_CODE_REQUEST_ID_CONFLICT, meridianv1.Code_CODE_STALE_LEASE, meridianv1.Code_CODE_SESSION_REVOKED:
		return http.StatusConflict
	case meridianv1.Code_CODE_DEADLINE_EXCEEDED:
		return http.StatusGatewayTimeout
	}
	if code >= meridianv1.Code_CODE_REQUEST_CLOSED {
		return http.StatusUnprocessableEntity
	}
	return http.StatusServiceUnavailable
}
