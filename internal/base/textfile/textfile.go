// Package textfile decodes the files that operators write: UTF-8, or UTF-16 with a byte order mark.
package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errNULByte = errors.New("the first character has a NUL byte, as in UTF-16 without a byte order mark: save it as UTF-8")

type reader struct {
	decoded   *bufio.Reader
	isChecked bool
}

// NewReader returns input as UTF-8 without a byte order mark.
func NewReader(input io.Reader) io.Reader {
	return &reader{decoded: bufio.NewReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))}
}

func (r *reader) Read(buffer []byte) (int, error) {
	if !r.isChecked {
		// JSON and YAML begin with an ASCII character. A transform.Reader repeats its error at the next Read.
		if start, _ := r.decoded.Peek(2); bytes.IndexByte(start, 0) >= 0 {
			return 0, errNULByte
		}
		r.isChecked = true
	}
	return r.decoded.Read(buffer)
}

// ReadFile returns the content of the file at path, as NewReader decodes it.
func ReadFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, err = io.ReadAll(NewReader(bytes.NewReader(content))); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}
