package server

import (
	"google.golang.org/grpc/experimental"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// gRPC's own pool zeroes all of a buffer to lend it. The pool is the whole process's, and may only be set before gRPC is used.
func init() { experimental.SetDefaultBufferPool(bufpool.Pool{}) }
