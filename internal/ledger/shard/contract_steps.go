package shard

import "github.com/dovetailforge/meridian/internal/ledger/command"

// markContractStep makes the rules of contracts apply to the new transaction f on all its shards, if it is a step of one.
func (t *transactionProtocol) markContractStep(f *fragment) {
	if c := &f.command; t.entryVersion >= command.EntryVersion9 && c.ClassifyContractStep() != command.NoContractStep {
		c.Flag = true
		f.encoded = c.Append(make([]byte, 0, len(f.encoded)))
	}
}
