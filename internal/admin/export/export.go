// Package export writes transaction records as JSON Lines, and resumes an interrupted file.
package export

import (
	"bytes"
	"encoding/json"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// minChunkLength records are worth a goroutine.
const minChunkLength = 64

// WriteRecords writes one line for each of records. The JSON encoder is many times slower than the feed,
// so it runs on all cores.
func WriteRecords(output io.Writer, records []*meridianv1.TransactionRecord) error {
	chunks := make([]bytes.Buffer, min(runtime.GOMAXPROCS(0), (len(records)+minChunkLength-1)/minChunkLength))
	var group errgroup.Group
	for index := range chunks {
		group.Go(func() error {
			return encodeRecords(&chunks[index], records[index*len(records)/len(chunks):(index+1)*len(records)/len(chunks)])
		})
	}
	err := group.Wait()
	for index := 0; err == nil && index < len(chunks); index++ {
		_, err = chunks[index].WriteTo(output)
	}
	return err
}

func encodeRecords(output *bytes.Buffer, records []*meridianv1.TransactionRecord) (err error) {
	var line []byte
	for _, record := range records {
		if line, err = (protojson.MarshalOptions{UseProtoNames: true}).MarshalAppend(line[:0], record); err != nil {
			return err
		}
		// protojson varies its white space from build to build.
		if err := json.Compact(output, line); err != nil {
			return err
		}
		output.WriteByte('\n')
	}
	return nil
}
