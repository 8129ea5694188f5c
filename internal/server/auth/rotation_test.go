package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// newAuthorities returns the authority of one cluster at each of stepCount steps.
func newAuthorities(stepCount int) (authorities []*Authority) {
	leading := mustSucceed(NewAuthority())
	var state *meridianv1.AuthorityState
	for range stepCount {
		decoded := mustSucceed(DecodeAuthority(mustSucceed(leading.Encode())))
		mustSucceed(0, decoded.ApplyState(state))
		authorities, state = append(authorities, decoded), mustSucceed(leading.BuildNextState())
		mustSucceed(0, leading.ApplyState(state))
	}
	return authorities
}

// isAcceptedAsPeer uses a dialer that accepts any certificate, as the holder of a leaked key would.
func isAcceptedAsPeer(dialer, acceptor *Authority) bool {
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialerSocket, acceptorSocket := mustSucceed(net.Dial("tcp", listener.Addr().String())), mustSucceed(listener.Accept())
	defer acceptorSocket.Close()
	config := mustSucceed(dialer.IssueNodeIdentity(1)).NewPeerClientConfig(0)
	config.InsecureSkipVerify = true
	go func() {
		defer dialerSocket.Close()
		_, _ = tls.Client(dialerSocket, config).Read(make([]byte, 1))
	}()
	return tls.Server(acceptorSocket, mustSucceed(acceptor.IssueNodeIdentity(2)).NewPeerServerConfig()).Handshake() == nil
}

func TestNodesOneStepApartAcceptEachOtherAndTheirTokens(t *testing.T) {
	authorities := newAuthorities(7)
	for step := range authorities[1:] {
		for _, pair := range [][2]*Authority{{authorities[step], authorities[step+1]}, {authorities[step+1], authorities[step]}} {
			_, err := pair[1].parseToken(mustSucceed(pair[0].IssueToken(&meridianv1.Credential{Name: "a", Role: meridianv1.Role_ROLE_READER})))
			if isAccepted := isAcceptedAsPeer(pair[0], pair[1]); err != nil || !isAccepted {
				t.Errorf("step %d at step %d: token error %v, peer accepted %t", pair[0].GetStep(), pair[1].GetStep(), err, isAccepted)
			}
		}
	}
}

func TestFinishedRotationEndsEveryUseOfTheOldKeys(t *testing.T) {
	authorities := newAuthorities(3)
	leaked, rotating := authorities[0], authorities[2]
	forged := &meridianv1.Credential{Id: 7, Name: "a", Role: meridianv1.Role_ROLE_OPERATOR}
	token, verifier := mustSucceed(leaked.signCredential(forged)), NewVerifier(rotating)
	ctx, release, err := verifier.Authenticate(t.Context(), token)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	oldRoot := leaked.ring.Load().trusted[0].certificate
	if isTrusted, isCurrent := rotating.CheckRoot(oldRoot); !isTrusted || isCurrent || len(verifier.ListOutdatedCredentials(5)) != 1 {
		t.Errorf("before the end, the old root is trusted %t and current %t, with the outdated credentials %v", isTrusted, isCurrent, verifier.ListOutdatedCredentials(5))
	}

	mustSucceed(0, rotating.ApplyState(mustSucceed(rotating.BuildNextState())))
	verifier.CancelUntrustedGrants()
	if _, _, err := verifier.Authenticate(t.Context(), token); !errors.Is(err, ErrUnauthenticated) || !errors.Is(context.Cause(ctx), ErrUnauthenticated) {
		t.Errorf("the old token has error %v, and its stream %v; expected ErrUnauthenticated", err, context.Cause(ctx))
	}
	if isTrusted, _ := rotating.CheckRoot(oldRoot); isTrusted || isAcceptedAsPeer(leaked, rotating) {
		t.Error("a peer with the old keys is still accepted")
	}
}

func TestNodeFromBeforeARotationDoesNotRefuseANewTokenForGood(t *testing.T) {
	authorities := newAuthorities(4)
	token := mustSucceed(authorities[3].IssueToken(&meridianv1.Credential{Name: "a", Role: meridianv1.Role_ROLE_READER}))
	if _, _, err := NewVerifier(authorities[0]).Authenticate(t.Context(), token); err == nil || errors.Is(err, ErrUnauthenticated) {
		t.Errorf("error %v, expected one that the caller may retry", err)
	}
}

// exchangeAsMember calls a client port of seed with a connection from member.DialMember.
func exchangeAsMember(ctx context.Context, member, seed *Authority) error {
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(mustSucceed(seed.IssueNodeIdentity(1)).NewGatewayConfig())),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			token := strings.TrimPrefix(metadata.ValueFromIncomingContext(stream.Context(), "authorization")[0], "Bearer ")
			if credential, err := seed.parseToken(token); err != nil || !HasMemberForm(credential) {
				return fmt.Errorf("credential %v, error %w", credential, err)
			}
			return stream.SendMsg(&meridianv1.PeerAddresses{})
		}))
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	connection := mustSucceed(member.DialMember(listener.Addr().String()))
	defer connection.Close()
	_, err := meridianv1.NewMembershipClient(connection).ExchangePeerAddresses(ctx, &meridianv1.PeerAddresses{})
	return err
}

func TestMemberReachesANodeThatIsOneStepAhead(t *testing.T) {
	authorities := newAuthorities(7)
	for step, behind := range authorities[:len(authorities)-1] {
		if err := exchangeAsMember(t.Context(), behind, authorities[step+1]); err != nil {
			t.Errorf("from step %d to step %d: %v", step, step+1, err)
		}
	}
}

func TestMemberReachesANodeThatIsOneStepBehind(t *testing.T) {
	authorities := newAuthorities(7)
	for step, ahead := range authorities[1:] {
		if err := exchangeAsMember(t.Context(), ahead, authorities[step]); err != nil {
			t.Errorf("from step %d to step %d: %v", step+1, step, err)
		}
	}
}

func TestMemberFromBeforeARotationReachesANodeUntilTheFinish(t *testing.T) {
	authorities := newAuthorities(3)
	if err := exchangeAsMember(t.Context(), authorities[0], authorities[2]); err != nil {
		t.Error(err)
	}
}

func TestConnectionsOfExpiredCredentialsHideNoOutdatedOne(t *testing.T) {
	const validID, maxCount = 100, 10
	verifier := NewVerifier(newAuthorities(3)[2])
	trackCredential := func(id uint64, expireTime int64) {
		latest := &atomic.Pointer[meridianv1.Credential]{}
		latest.Store(&meridianv1.Credential{Id: id, Role: meridianv1.Role_ROLE_READER, ExpireTime: expireTime})
		verifier.TrackConnection(t.Context(), latest)
	}
	for id := range uint64(2 * maxCount) {
		trackCredential(1+id, 1)
	}
	trackCredential(validID, math.MaxInt64)
	if ids := verifier.ListOutdatedCredentials(maxCount); !slices.Equal(ids, []uint64{validID}) {
		t.Errorf("the outdated credentials are %v, expected only %d", ids, validID)
	}
}
