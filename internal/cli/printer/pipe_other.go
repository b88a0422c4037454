//go:build !linux

package printer

import "context"

// awaitDrained cannot wait, since only Linux tells a pipe's writer how much is unread.
func awaitDrained(context.Context, int) error { return nil }
