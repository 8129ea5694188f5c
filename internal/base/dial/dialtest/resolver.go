// Package dialtest gives tests a host name with two IP addresses, and a network for simulated time.
package dialtest

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
)

// InstallResolver replaces net.DefaultResolver. Call it before any test starts, since their dials read it.
func InstallResolver() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		connection, peer := net.Pipe()
		go answerDNSQuery(peer)
		return connection, nil
	}}
}

// answerDNSQuery resolves ledger.test to 127.0.0.2 and 127.0.0.3, and any other name to no address.
func answerDNSQuery(connection net.Conn) {
	const question = "\x06ledger\x04test\x00\x00\x01\x00\x01"
	// answerPrefix is an A record for the name in question, without the last byte of its address.
	const answerPrefix = "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04\x7f\x00\x00"
	defer connection.Close()
	var length uint16
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	message := make([]byte, length)
	if _, err := io.ReadFull(connection, message); err != nil {
		return
	}
	message[2], message[3] = 0x81, 0x80 // The flags of a response without an error.
	if strings.HasPrefix(string(message[12:]), question) {
		message = append(message[:4], "\x00\x01\x00\x02\x00\x00\x00\x00"+question+answerPrefix+"\x02"+answerPrefix+"\x03"...)
	}
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
}
