package main

import (
	"fmt"
	"log/slog"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/logqueue"
)

// startLogger returns the logger of a long-running command. From then on, a standard error that is full or closed
// neither blocks nor ends the process.
func startLogger(command *cobra.Command, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level %q: expected debug, info, warn or error", levelName)
	}
	var logger *slog.Logger
	queue := logqueue.NewWriter(command.ErrOrStderr())
	switch options := (&slog.HandlerOptions{Level: level}); strings.ToLower(format) {
	case "text":
		logger = slog.New(slog.NewTextHandler(queue, options))
	case "json":
		logger = slog.New(slog.NewJSONHandler(queue, options))
	default:
		return nil, fmt.Errorf("--log-format %q: expected text or json", format)
	}
	queue.OnDrops(func(droppedCount int) {
		logger.Error("dropped log lines while standard error was not read", "line_count", droppedCount)
	})
	signal.Ignore(syscall.SIGPIPE)
	command.Root().SetErr(queue)
	return logger, nil
}

// flushLog writes what the logger of startLogger has queued, if root has one.
func flushLog(root *cobra.Command) {
	if queue, isQueue := root.ErrOrStderr().(*logqueue.Writer); isQueue {
		queue.Flush()
	}
}
