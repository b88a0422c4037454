//go:build !linux

package headroom

import (
	"errors"
	"syscall"
)

func readSocketState(syscall.RawConn) (socketState, error) {
	return socketState{}, errors.ErrUnsupported
}
