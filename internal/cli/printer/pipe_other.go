//go:build !linux

package printer

import "context"

// awaitDrained cannot wait, since only Linux tells a pipe's writer how much is unread.
func (pipe) awaitDrained(context.Context) error { return nil }
