//go:build !linux

package scratch

import (
	"errors"
	"syscall"
)

func syncRange(syscall.Conn, int64, int64) error { return errors.ErrUnsupported }
