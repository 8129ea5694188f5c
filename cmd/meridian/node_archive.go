package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func addArchiveFlags(command *cobra.Command, config *archive.Config) {
	config.LocalBytes, config.SegmentBytes = 4<<30, history.DefaultSegmentBytes
	flags := command.Flags()
	flags.StringVar(&config.Location, "archive", "", "directory, or S3 URL https://HOST/BUCKET[/PREFIX], that receives the sealed history; the same on all nodes")
	flags.BoolVar(&config.IsRedundant, "archive-redundant", false, "declare that --archive never loses data, so that replicas delete their verified copies; a directory also needs your file meridian-archive-redundant")
	flags.Var(sizeFlag{&config.LocalBytes, 0, 1 << 60}, "archive-local-size", "newest sealed history that each replica keeps with --archive-redundant")
	flags.Var(sizeFlag{&config.SegmentBytes, 4 << 10, 1 << 30}, "history-segment-size", "size of a new shard's history files and archive objects; the same on all nodes")
}

// sizeFlag is a flag value such as 4GiB.
type sizeFlag struct {
	bytes              *int64
	minBytes, maxBytes uint64
}

func (f sizeFlag) Type() string { return "size" }

func (f sizeFlag) String() string { return humanize.IBytes(uint64(*f.bytes)) }

func (f sizeFlag) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size < f.minBytes || size > f.maxBytes {
		return fmt.Errorf("expected a size from %s to %s", humanize.IBytes(f.minBytes), humanize.IBytes(f.maxBytes))
	}
	*f.bytes = int64(size)
	return nil
}
