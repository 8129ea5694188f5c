package conformance

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// copyWithNewKey returns an authority that differs from certificatePEM only in its key, and in its key ID unless keepsKeyID is set.
func copyWithNewKey(t *testing.T, certificatePEM string, keepsKeyID bool) string {
	block, _ := pem.Decode([]byte(certificatePEM))
	template, err := x509.ParseCertificate(block.Bytes)
	requireNoError(t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	if template.PublicKey = key.Public(); !keepsKeyID {
		template.SubjectKeyId = nil
	}
	block.Bytes, err = x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	return string(pem.EncodeToMemory(block))
}

func TestNodeNeedsTheSignatureOfItsAuthorityAndNotOnlyItsName(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		c.credentials.CACertificate = copyWithNewKey(t, c.credentials.CACertificate, true)
		command := message{Name: "connect", Options: &clientOptions{CredentialsPath: saveCredentials(t, c.credentials)}}
		if text := startDriver(t, tested).sendCommand(command).expectError(); !strings.Contains(text, "certificate") {
			t.Errorf("error %q, expected one that names the certificate", text)
		}
	})
}

func TestBothAuthoritiesOfARotationAreTrusted(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		present := c.credentials.CACertificate
		next := copyWithNewKey(t, present, false)
		for _, certificates := range []string{present + next, next + present} {
			c.credentials.CACertificate = certificates
			c.connectDriver(tested, clientOptions{})
		}
	})
}

// After a rotation, no dial passes verification, so no node refuses the token again. The second node is down.
func TestRefusalThatEndsAStreamIsReportedIfNoDialSucceeds(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const codeUnauthenticated = meridianv1.Code_CODE_UNAUTHENTICATED
		c := startScriptedCluster(t, 2)
		c.nodes[1].isDown.Store(true)
		d, node := c.connectDriver(tested, clientOptions{RequestTimeoutMs: longTimeoutMs}), c.nodes[0]
		refusal := &meridianv1.Response{Error: &meridianv1.Error{Code: codeUnauthenticated, Message: "the key was retired"}}
		call, first := d.submitRequest(newGrant(player)), c.receiveAttempt()

		// A connection that succeeds refutes the refusal, so a later outage is no refusal.
		sendResponse(first.stream, refusal)
		c.receiveRetry(first, node)
		node.isDown.Store(true)
		earlierCount := node.connectionCount.Load()
		node.closeConnections()
		waitUntil(t, "rounds of dials", func() bool { return node.connectionCount.Load() > earlierCount+1 })
		node.isDown.Store(false)
		retry := c.receiveRetry(first, node)

		c.beginSession(d, message{TimeoutMs: 4000}).expectSuccess()
		node.setAuthority(startScriptedCluster(t, 0).authority)
		sendResponse(retry.stream, refusal)
		if text := call.expectResult(unknown, codeUnauthenticated).Error.Message; !strings.Contains(text, refusal.Error.Message) {
			t.Errorf("message %q, expected one with %q", text, refusal.Error.Message)
		}
		if code := meridianv1.Code(d.expectEvent("revoked").Code); code != codeUnauthenticated {
			t.Errorf("the session ended with %v, expected %v", code, codeUnauthenticated)
		}
	})
}

// The client is paused within a write while the node resets the connection. When it resumes, that write fails at once.
func TestRefusalIsReadAfterAWriteHasFailed(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const codeUnauthenticated, largeRequestCount, emptyFrameCount = meridianv1.Code_CODE_UNAUTHENTICATED, 16, 1000
		c := startScriptedCluster(t, 1)
		d, node := c.connectDriver(tested, clientOptions{RequestTimeoutMs: longTimeoutMs}), c.nodes[0]
		call, first := d.submitRequest(newGrant(player)), c.receiveAttempt()
		node.readMutex.Lock()
		defer node.readMutex.Unlock()
		for range largeRequestCount {
			d.queueLargeRequest(1 << 20)
		}
		d.runCommand(message{Name: "flush"})
		// No event shows that the write is blocked. If it is not, the test only checks less.
		time.Sleep(200 * time.Millisecond)
		requireNoError(t, d.process.Signal(syscall.SIGSTOP))
		node.setAuthority(startScriptedCluster(t, 0).authority)
		// They delay the reader. One write takes few packets, which all arrive before the reset.
		_, _ = first.connection.Write(make([]byte, 4*emptyFrameCount))
		sendResponse(first.stream, &meridianv1.Response{Error: &meridianv1.Error{Code: codeUnauthenticated}})
		node.closeConnections()
		requireNoError(t, d.process.Signal(syscall.SIGCONT))
		call.expectResult(unknown, codeUnauthenticated)
	})
}

// The client sees the same as in TestCallOutlastsAStaleAddress, where it must keep trying.
func TestLimitClientWithoutAStreamMissesItsLockout(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d, node := c.connectDriver(tested, clientOptions{}), c.nodes[0]
		earlierCount := node.closedCount.Load()
		node.setAuthority(startScriptedCluster(t, 0).authority)
		node.closeConnections()
		waitUntil(t, "refused certificates", func() bool { return node.closedCount.Load() > earlierCount+2 })
		reply := d.submitRequest(setTimeout(newGrant(player), 2*time.Second)).expectSuccess()
		var violation error
		if code := decodeProto[meridianv1.Response](reply.Response).Error.GetCode(); code != meridianv1.Code_CODE_UNAUTHENTICATED {
			violation = fmt.Errorf("the call ended with %v, expected code 102", code)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
