package acceptance

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// batchReceiver returns the next batch of a stream.
type batchReceiver func() (*meridianv1.NotificationBatch, error)

func (s *scenario) subscribeOverGRPC(ctx context.Context, credentials *client.Credentials, session *meridianv1.Session) batchReceiver {
	connection, err := credentials.DialGRPC(s.cluster.Addresses()[0])
	s.requireNoError(err)
	s.Cleanup(func() { connection.Close() })
	stream, err := meridianv1.NewLedgerClient(connection).Notifications(ctx, &meridianv1.Subscribe{Session: session})
	s.requireNoError(err)
	return stream.Recv
}

func (s *scenario) subscribeOverHTTP(ctx context.Context, credentials *client.Credentials, session *meridianv1.Session) batchReceiver {
	config, err := credentials.NewTLSConfig()
	s.requireNoError(err)
	body := fmt.Sprintf(`{"session": {"location": %d, "incarnation": %d}}`, session.Location, session.Incarnation)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+s.cluster.Addresses()[0]+"/v1/notifications", strings.NewReader(body))
	s.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+credentials.Token)
	response, err := (&http.Transport{TLSClientConfig: config}).RoundTrip(request)
	s.requireNoError(err)
	s.Cleanup(func() { response.Body.Close() })
	return newLineReceiver(bufio.NewReader(response.Body))
}

func newLineReceiver(lines *bufio.Reader) batchReceiver {
	return func() (*meridianv1.NotificationBatch, error) {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return nil, err
		}
		batch := &meridianv1.NotificationBatch{}
		return batch, protojson.Unmarshal(line, batch)
	}
}

// receiveEvent skips the batches that have only a resume timestamp.
func (receive batchReceiver) receiveEvent() (*meridianv1.NotificationBatch, error) {
	for {
		if batch, err := receive(); err != nil || len(batch.Notifications)+len(batch.Gaps) > 0 || batch.Error != nil {
			return batch, err
		}
	}
}

func (s *scenario) expectPayment(receive batchReceiver, transactionID uint64) {
	s.Helper()
	if batch, err := receive.receiveEvent(); err != nil || len(batch.Notifications) != 1 || batch.Notifications[0].TransactionId != transactionID {
		s.Fatalf("batch %v and error %v, expected the notification of transaction %d", batch, err, transactionID)
	}
}

// testDedicatedStreams ends one stream of each kind by the revocation of its credential, and one by the end of its session.
func testDedicatedStreams(s *scenario) {
	ctx, cancel := context.WithTimeout(s.Context(), 2*waitTimeout)
	defer cancel()
	session, payer, path := s.openSession(), s.createAccount(1000), filepath.Join(s.TempDir(), "zone.json")
	player := s.checkOut(session, s.createAccount(0))
	created := s.expectCommandOutput(`credential (\d+)`, "credential", "create", "watcher", "--role", "instance", "--locations", fmt.Sprint(session.ID().Location), "--output", path)
	revoked, err := client.LoadCredentials(path)
	s.requireNoError(err)
	kept, err := s.cluster.LoadCredentials("instance")
	s.requireNoError(err)
	var receivers []batchReceiver
	for _, credentials := range []*client.Credentials{revoked, kept} {
		receivers = append(receivers, s.subscribeOverGRPC(ctx, credentials, session.ID()), s.subscribeOverHTTP(ctx, credentials, session.ID()))
	}
	for _, receive := range receivers {
		if batch, err := receive(); err != nil || batch.ResumeTimestamp == 0 {
			s.Fatalf("first batch %v and error %v, expected a resume timestamp", batch, err)
		}
	}
	paymentID := s.commit(s.service, newPayment(payer, player, 1)).TransactionId
	for _, receive := range receivers {
		s.expectPayment(receive, paymentID)
	}

	s.expectCommandOutput("", "credential", "revoke", created[1])
	paymentID = s.commit(s.service, newPayment(payer, player, 1)).TransactionId
	if batch, err := receivers[0].receiveEvent(); status.Code(err) != codes.Unauthenticated {
		s.Fatalf("batch %v and error %v over gRPC after the revocation, expected Unauthenticated", batch, err)
	}
	if batch, err := receivers[1].receiveEvent(); batch.GetError().GetCode() != meridianv1.Code_CODE_UNAUTHENTICATED {
		s.Fatalf("batch %v and error %v over HTTP after the revocation, expected CODE_UNAUTHENTICATED", batch, err)
	}
	for _, receive := range receivers[2:] {
		s.expectPayment(receive, paymentID)
	}

	s.requireNoError(session.Close(ctx))
	for _, receive := range append(receivers[2:], s.subscribeOverGRPC(ctx, kept, session.ID()), s.subscribeOverHTTP(ctx, kept, session.ID())) {
		if batch, err := receive.receiveEvent(); batch.GetError().GetCode() != meridianv1.Code_CODE_SESSION_REVOKED {
			s.Fatalf("batch %v and error %v, expected CODE_SESSION_REVOKED", batch, err)
		}
		if batch, err := receive(); err == nil {
			s.Fatalf("batch %v after the end of the session, expected the end of the stream", batch)
		}
	}
}

func testNotificationsCommand(s *scenario) {
	ctx, cancel := context.WithTimeout(s.Context(), 2*waitTimeout)
	defer cancel()
	session, payer := s.openSession(), s.createAccount(1000)
	player := s.checkOut(session, s.createAccount(0))
	payment := s.expectCode(s.service, newPayment(payer, player, 1), meridianv1.Code_CODE_OK)
	running := exec.CommandContext(ctx, clustertest.GetBinary(s.T), "notifications", fmt.Sprint(session.ID().Location), "--json",
		"--resume-timestamp", fmt.Sprint(payment.Timestamp-1), "--cluster-dir", s.cluster.Directory())
	var messages bytes.Buffer
	running.Stderr = &messages
	output, err := running.StdoutPipe()
	s.requireNoError(err)
	s.requireNoError(running.Start())
	receive := newLineReceiver(bufio.NewReader(output))
	s.expectPayment(receive, payment.Action.TransactionId)
	s.expectPayment(receive, s.commit(s.service, newPayment(payer, player, 1)).TransactionId)
	s.requireNoError(session.Close(ctx))
	if err := running.Wait(); err != nil || !strings.Contains(messages.String(), "The session has ended.") {
		s.Fatalf("the command ended with %v and printed %q, expected success and the end of the session", err, messages.String())
	}
}
