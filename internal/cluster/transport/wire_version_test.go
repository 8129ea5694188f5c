package transport

import (
	"errors"
	"strings"
	"testing"
)

// Version 4 lacks the credential in a call's frame.
func TestPreambleOfVersion4IsRefused(t *testing.T) {
	if _, err := ReadPreamble(strings.NewReader("MRDN\x04\x00\x03a:1")); !errors.Is(err, errProtocol) {
		t.Errorf("ReadPreamble returned %v, expected errProtocol", err)
	}
}
