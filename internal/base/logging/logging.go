// Package logging makes the puller's one logger: structured, quiet in a retry
// storm, and shared with the client libraries.
package logging

import (
	"fmt"
	"io"
	"log/slog"
)

// New returns a logger that writes in the format "text" or "json", from the
// named level up. Except at debug, it drops the excess of any message that repeats.
func New(w io.Writer, format, level string) (*slog.Logger, error) {
	var lowest slog.Level
	if err := lowest.UnmarshalText([]byte(level)); err != nil {
		return nil, fmt.Errorf("unknown log level %q: use debug, info, warn or error", level)
	}
	options := &slog.HandlerOptions{Level: lowest}
	var handler slog.Handler
	switch format {
	case "text":
		handler = slog.NewTextHandler(w, options)
	case "json":
		handler = slog.NewJSONHandler(w, options)
	default:
		return nil, fmt.Errorf("unknown log format %q: use text or json", format)
	}
	if lowest > slog.LevelDebug {
		handler = throttle(handler)
	}
	return slog.New(handler), nil
}
