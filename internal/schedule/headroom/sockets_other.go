//go:build !linux

package headroom

import (
	"errors"
	"syscall"
)

func readSendState(syscall.RawConn) (sendState, error) { return sendState{}, errors.ErrUnsupported }
