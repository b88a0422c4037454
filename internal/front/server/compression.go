package server

import (
	flate "compress/gzip"

	"google.golang.org/grpc/encoding/gzip"
)

// A call that is made with gzip is answered with it. The fastest level takes half the
// CPU of the default, for a tenth more bytes. See journal/compression.md.
func init() {
	if err := gzip.SetLevel(flate.BestSpeed); err != nil {
		panic(err)
	}
}
