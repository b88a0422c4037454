//go:build !linux

package server

import (
	"errors"
	"net"
	"time"
)

func readSilence(*net.TCPConn) (time.Duration, bool, error) { return 0, false, errors.ErrUnsupported }
