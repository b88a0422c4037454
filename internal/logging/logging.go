// Package logging makes the puller's one logger: structured, quiet in a retry
// storm, and shared with the client libraries.
package logging

import (
	"fmt"
	"io"
	"log/slog"
)

// New returns a logger that writes in the format "text" or "json", from the
// named level up, and drops the excess of any message that repeats.
func New(w io.Writer, format, level string) (*slog.Logger, error) {
	var lowest slog.Level
	if err := lowest.UnmarshalText([]byte(level)); err != nil {
		return nil, fmt.Errorf("unknown log level %q: use debug, info, warn or error", level)
	}
	options := &slog.HandlerOptions{Level: lowest}
	switch format {
	case "text":
		return slog.New(throttle(slog.NewTextHandler(w, options))), nil
	case "json":
		return slog.New(throttle(slog.NewJSONHandler(w, options))), nil
	}
	return nil, fmt.Errorf("unknown log format %q: use text or json", format)
}
