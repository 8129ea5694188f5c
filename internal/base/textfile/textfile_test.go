package textfile

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestReaderDecodesOrNamesTheEncoding(t *testing.T) {
	for input, expected := range map[string]string{
		"": "", "7": "7", "{}": "{}", "\xef\xbb\xbf{}": "{}", "\xff\xfe{\x00}\x00": "{}", "\xfe\xff\x00{\x00}": "{}",
		"{\x00}\x00": errNULByte.Error(), "\x00{\x00}": errNULByte.Error(),
	} {
		actual, err := io.ReadAll(NewReader(iotest.OneByteReader(strings.NewReader(input))))
		if err != nil {
			actual = []byte(err.Error())
		}
		if string(actual) != expected {
			t.Errorf("input %q: result %q, expected %q", input, actual, expected)
		}
	}
}

func TestReaderReturnsTheErrorOfItsFirstRead(t *testing.T) {
	if _, err := io.ReadAll(NewReader(iotest.ErrReader(io.ErrClosedPipe))); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error %v, expected %v", err, io.ErrClosedPipe)
	}
}
