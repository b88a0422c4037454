package breadth

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/encoding"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	_ "github.com/fairfeed/fairfeed/internal/front/server" // for its compressor
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// BenchmarkCompression packs messages of made-up orders, as the lab's own values are random bytes.
func BenchmarkCompression(b *testing.B) {
	for _, rows := range []int{4, 120, 1200} {
		random := rand.New(rand.NewPCG(1, 0))
		messages := make([][]byte, 24_000/rows)
		for i := range messages {
			messages[i] = orders(random, rows)
		}
		b.Run(fmt.Sprint("rows=", rows), func(b *testing.B) { roundTrip(b, encoding.GetCompressor("gzip"), messages) })
	}
}

func roundTrip(b *testing.B, compressor encoding.Compressor, messages [][]byte) {
	var plainBytes, packedBytes float64
	var packing, unpacking time.Duration
	var packed, unpacked bytes.Buffer
	for i := 0; b.Loop(); i++ {
		message, began := messages[i%len(messages)], time.Now()
		w := must(compressor.Compress(&packed))
		must(w.Write(message))
		must(0, w.Close())
		packing, began = packing+time.Since(began), time.Now()
		plainBytes, packedBytes = plainBytes+float64(len(message)), packedBytes+float64(packed.Len())
		must(io.Copy(&unpacked, must(compressor.Decompress(&packed))))
		unpacking += time.Since(began)
		if !bytes.Equal(unpacked.Next(unpacked.Len()), message) {
			b.Fatal("a message came back changed")
		}
	}
	b.ReportMetric(plainBytes/packedBytes, "ratio")
	b.ReportMetric(plainBytes/1e6/packing.Seconds(), "pack-MB/s")
	b.ReportMetric(plainBytes/1e6/unpacking.Seconds(), "unpack-MB/s")
}

// orders encodes one block's changes to a table of orders, in key order and in TiDB's row format.
func orders(random *rand.Rand, rows int) (encoded []byte) {
	ids := make([]uint64, rows)
	for i := range ids {
		ids[i] = random.Uint64N(1 << 30)
	}
	slices.Sort(ids)
	for _, id := range ids {
		key := binary.BigEndian.AppendUint64([]byte("t\x80\x00\x00\x00\x00\x00\x00\x6c_r"), 1<<63|id)
		ts := uint64(1_800_000_000_000)<<18 + random.Uint64N(1<<21)
		encoded = change.Append(encoded, &change.Change{Key: key, Value: order(random), CommitTS: ts, Op: fairfeedv1.Change_PUT})
	}
	return encoded
}

func order(random *rand.Rand) []byte {
	oneOf := func(words ...string) string { return words[random.IntN(len(words))] }
	name := func() (name string) {
		for range 2 + random.IntN(2) {
			name += oneOf("b", "ch", "d", "f", "g", "k", "l", "m", "n", "p", "r", "s", "t", "v", "w") + oneOf("a", "e", "i", "o", "u", "an", "er", "el")
		}
		return name
	}
	number := func(bits int) []byte {
		return binary.LittleEndian.AppendUint64(nil, random.Uint64N(1<<bits))[:(bits+7)/8]
	}
	moment := func() []byte {
		return binary.LittleEndian.AppendUint64(nil, 0x19bc_4c00_0000_0000+random.Uint64N(1<<41))
	}
	columns := [][]byte{
		number(32), number(16), number(20), moment(), moment(),
		[]byte(oneOf("pending", "paid", "paid", "shipped", "delivered", "refunded")), []byte(oneOf("USD", "USD", "EUR", "GBP")),
		fmt.Appendf(nil, "%s.%s@%s", name(), name(), oneOf("example.com", "example.org", "mail.example.net")),
		fmt.Appendf(nil, "%d %s %s, %s", random.IntN(999), name(), oneOf("Street", "Road", "Avenue"), name()),
		fmt.Appendf(nil, "%016x%016x", random.Uint64(), random.Uint64()),
		fmt.Appendf(nil, `{"channel":%q,"sku":"SKU-%06d","quantity":%d}`, oneOf("web", "ios", "android"), random.IntN(200_000), 1+random.IntN(4)),
	}
	row, end := []byte{128, 0, byte(len(columns)), 0, 0, 0}, 0
	for i := range columns {
		row = append(row, byte(2+i))
	}
	for _, column := range columns {
		end += len(column)
		row = binary.LittleEndian.AppendUint16(row, uint16(end))
	}
	return append(row, bytes.Join(columns, nil)...)
}
