package replica

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. The library's progress messages go to the debug level, because the host
// logs the events that matter to an operator.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) log(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft library", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)                          {}
func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(values ...any)                    { l.log(slog.LevelDebug, "%v", values) }
func (l raftLogger) Infof(format string, values ...any)    { l.log(slog.LevelDebug, format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.log(slog.LevelDebug, "%v", values) }
func (l raftLogger) Warningf(format string, values ...any) { l.log(slog.LevelDebug, format, values...) }
func (l raftLogger) Error(values ...any)                   { l.log(slog.LevelError, "%v", values) }
func (l raftLogger) Errorf(format string, values ...any)   { l.log(slog.LevelError, format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
