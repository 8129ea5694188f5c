package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/dovetailforge/meridian/internal/admin/catalogfile"
	"github.com/dovetailforge/meridian/internal/admin/correction"
	"github.com/dovetailforge/meridian/internal/admin/importer"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func TestEveryInputFileNamesUTF16WithoutByteOrderMark(t *testing.T) {
	for name, readFile := range map[string]func(path string) error{
		"catalog":  func(path string) error { _, err := catalogfile.Read(path); return err },
		"plan":     func(path string) error { _, err := correction.ReadPlan(path); return err },
		"workload": func(path string) error { _, err := workload.Load(path); return err },
		"import": func(path string) error {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			return importer.Validate(importer.NewJSONLinesSource(file), &importer.Totals{})
		},
	} {
		for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
			path := filepath.Join(t.TempDir(), name)
			content, err := unicode.UTF16(byteOrder, unicode.IgnoreBOM).NewEncoder().Bytes([]byte("{}\n"))
			if err == nil {
				err = os.WriteFile(path, content, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
			if err := readFile(path); err == nil || !strings.Contains(err.Error(), "UTF-16 without a byte order mark") {
				t.Errorf("%s with the bytes %x: error %q, expected it to name the encoding", name, content, err)
			}
		}
	}
}
