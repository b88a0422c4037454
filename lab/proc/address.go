package proc

import (
	"fmt"
	"os"
	"sync/atomic"
)

var lastPort atomic.Int32

// NewAddress returns one that stays free while its server is down: the loopback host is this process's own.
func NewAddress() string {
	pid := os.Getpid()
	return fmt.Sprintf("127.%d.%d.%d:%d", 128+pid>>16, pid>>8&255, pid&255, 12000+lastPort.Add(1))
}
