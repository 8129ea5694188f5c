package gateway

import (
	"bytes"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// jsonEffectCount effects of a large record are encoded at a time. All of them together would take several times the
// memory of the record, for as long as the caller reads them.
const jsonEffectCount = 256

// writeFeedLine is writeJSONLine for a batch of a feed.
func writeFeedLine(writer io.Writer, batch *meridianv1.FeedBatch) error {
	if !slices.ContainsFunc(batch.Records, func(record *meridianv1.TransactionRecord) bool { return len(record.Effects) > jsonEffectCount }) {
		return writeJSONLine(writer, batch)
	}
	output := jsonFragmentWriter{writer: writer}
	separator := `{"records":[{`
	for _, record := range batch.Records {
		effects := record.Effects
		record.Effects = nil
		output.writeContent(separator, record, '{', '}')
		record.Effects, separator = effects, `,"effects":[`
		for part := range slices.Chunk(effects, jsonEffectCount) {
			output.writeContent(separator, &meridianv1.TransactionRecord{Effects: part}, '[', ']')
			separator = ","
		}
		if len(effects) > 0 {
			output.writeText("]")
		}
		separator = "},{"
	}
	output.writeContent(`}],"position":{`, batch.Position, '{', '}')
	output.writeText("}}\n")
	return output.err
}

// jsonFragmentWriter writes nothing after its first error.
type jsonFragmentWriter struct {
	writer io.Writer
	err    error
}

func (w *jsonFragmentWriter) writeText(text string) {
	if w.err == nil {
		_, w.err = io.WriteString(w.writer, text)
	}
}

// writeContent writes prefix, and the JSON of message between its first opening and its last closing delimiter.
func (w *jsonFragmentWriter) writeContent(prefix string, message proto.Message, opening, closing byte) {
	var encoded []byte
	if w.writeText(prefix); w.err == nil {
		encoded, w.err = jsonEncoding.Marshal(message)
	}
	if w.err == nil {
		_, w.err = w.writer.Write(encoded[bytes.IndexByte(encoded, opening)+1 : bytes.LastIndexByte(encoded, closing)])
	}
}
