package files

import (
	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/compress/snappy"
	"github.com/parquet-go/parquet-go/compress/zstd"
)

// codecs is by the parameter compression. zstd makes files of about half the size, for up to twice the CPU.
// It is off so that snapshots are quick. Choose it if the link or the storage costs more. See journal/tables-to-sinks.md.
var codecs = map[string]compress.Codec{"": new(quickSnappy), "snappy": new(quickSnappy), "zstd": &zstd.Codec{Level: zstd.SpeedFastest}}

// quickSnappy takes a quarter to a half of the time of the library's own, whose output is up to a fifth smaller.
type quickSnappy struct{ snappy.Codec }

func (*quickSnappy) Encode(dst, src []byte) ([]byte, error) { return s2.EncodeSnappy(dst, src), nil }
