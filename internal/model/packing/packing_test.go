package packing

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const now = 1_800_000_000_000 << 18

func pack(t testing.TB, m *Message) []byte {
	t.Helper()
	packed, err := m.AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// awkwardChanges often repeats each field of the last change, and often gives it an extreme.
func awkwardChanges(random *rand.Rand) (encoded []byte) {
	text := func() []byte {
		b := make([]byte, oneOf(random, 0, 1, 7, 8, 9, 127, 128, random.IntN(20_000)))
		for i := range b {
			b[i] = byte(random.IntN(2) * 0xff)
		}
		return b
	}
	stamp := func(last uint64) uint64 {
		return oneOf(random, last, last, 0, 1, math.MaxUint64, 1<<63, now+random.Uint64N(1<<24), random.Uint64())
	}
	var c change.Change
	for range oneOf(random, 0, 1, 2, 40) {
		c.Key = append(c.Key[:oneOf(random, len(c.Key), random.IntN(len(c.Key)+1))], text()...)
		c.Value, c.PreviousValue = oneOf(random, c.Value, text()), oneOf(random, nil, text())
		c.PreviousEmpty = len(c.PreviousValue) == 0 && random.IntN(4) == 0
		c.Op = fairfeedv1.Change_Op(random.IntN(len(fairfeedv1.Change_Op_name)))
		c.CommitTS, c.StartTS = stamp(c.CommitTS), stamp(c.StartTS)
		encoded = change.Append(encoded, &c)
	}
	return encoded
}

func TestAnyMessageArrivesAsItWasSent(t *testing.T) {
	if n := new(fairfeedv1.Change).ProtoReflect().Descriptor().Fields().Len(); n != 6 {
		t.Fatalf("a change has %d fields, and 6 are packed", n)
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		sent := &pullerv1.ReadResponse{Changes: awkwardChanges(random), ResolvedTs: oneOf[uint64](random, 0, now), Rows: uint32(random.IntN(2))}
		want, got := proto.CloneOf(sent), new(pullerv1.ReadResponse)
		if err := unmarshal(pack(t, &Message{ReadResponse: sent}), got); err != nil || !proto.Equal(got, want) || !proto.Equal(sent, want) {
			t.Fatalf("seed %d: the message differs, with error %v", seed, err)
		}
	}
}

func TestOnlyAPutLosesTheRowThatItReplaced(t *testing.T) {
	key, old, value := []byte("k"), []byte("old"), []byte("new")
	encode := func(update change.Change) []byte {
		update.Key, update.Value, update.Op = key, value, fairfeedv1.Change_PUT
		encoded := change.Append(nil, &change.Change{Key: key, Value: value, Op: fairfeedv1.Change_PUT})
		return change.Append(change.Append(encoded, &update), &change.Change{Key: key, PreviousValue: old, Op: fairfeedv1.Change_DELETE})
	}
	sent, got := &pullerv1.ReadResponse{Changes: encode(change.Change{PreviousValue: old})}, new(pullerv1.ReadResponse)
	err := unmarshal(pack(t, &Message{ReadResponse: sent, OmitReplaced: true}), got)
	if want := encode(change.Change{PreviousEmpty: true}); err != nil || !bytes.Equal(got.Changes, want) {
		t.Errorf("got %q, %v; want %q", got.Changes, err, want)
	}
}

func TestDamageIsAnErrorAndNoPanic(t *testing.T) {
	packed, size := appendChanges(nil, tableRows(5, 10, fairfeedv1.Change_PUT), false)
	for i := range packed {
		if _, err := unpackChanges(packed[:i], size); err == nil {
			t.Errorf("the first %d bytes passed for all", i)
		}
		for b := range 256 {
			damaged := bytes.Clone(packed)
			damaged[i] = byte(b)
			if encoded, err := unpackChanges(damaged, size); err == nil && len(encoded) != size {
				t.Errorf("byte %d as %d gave %d bytes, of %d", i, b, len(encoded), size)
			}
		}
	}
}

// tableRows has keys like TiDB's. Changes are of scattered rows, each in a transaction of its own, within 10 ms.
func tableRows(count, valueBytes int, op fairfeedv1.Change_Op) (encoded []byte) {
	random, handle := rand.New(rand.NewPCG(1, 0)), uint64(1<<63)
	for range count {
		c := change.Change{Value: make([]byte, valueBytes+random.IntN(8)), Op: op, CommitTS: now}
		if handle++; op != fairfeedv1.Change_SNAPSHOT {
			handle += random.Uint64N(100_000)
			c.CommitTS += random.Uint64N(10 << 18)
			c.StartTS = c.CommitTS - random.Uint64N(20<<18)
		}
		c.Key = binary.BigEndian.AppendUint64([]byte("t\x80\x00\x00\x00\x00\x00\x00\x70_r"), handle)
		encoded = change.Append(encoded, &c)
	}
	return encoded
}

func TestAChangeCostsLittleBesideItsValue(t *testing.T) {
	const count = 1000
	for op, most := range map[fairfeedv1.Change_Op]int{fairfeedv1.Change_PUT: 14, fairfeedv1.Change_SNAPSHOT: 4} {
		encoded := tableRows(count, 100, op)
		overhead := len(pack(t, &Message{ReadResponse: &pullerv1.ReadResponse{Changes: encoded}}))
		for c := range change.All(encoded) {
			overhead -= len(c.Value)
		}
		if overhead > most*count {
			t.Errorf("%d of %s take %d bytes beside their values", count, op, overhead)
		}
	}
}

func BenchmarkMessages(b *testing.B) {
	for _, size := range []struct{ count, valueBytes int }{{2, 150}, {300, 8}, {300, 150}, {60, 4000}} {
		response := &pullerv1.ReadResponse{Changes: tableRows(size.count, size.valueBytes, fairfeedv1.Change_PUT), ResolvedTs: now}
		for _, form := range []struct {
			name   string
			append func([]byte) ([]byte, error)
		}{
			{"plain", func(dst []byte) ([]byte, error) { return proto.MarshalOptions{}.MarshalAppend(dst, response) }},
			{"packed", func(dst []byte) ([]byte, error) { return (&Message{ReadResponse: response}).AppendBinary(dst) }},
		} {
			wire, _ := form.append(nil)
			run := func(name string, work func()) {
				b.Run(fmt.Sprintf("%dx%d/%s/%s", size.count, size.valueBytes, form.name, name), func(b *testing.B) {
					for b.Loop() {
						work()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.count), "ns/change")
					b.ReportMetric(float64(len(wire))/float64(size.count), "B/change")
				})
			}
			run("send", func() { _, _ = form.append(wire[:0]) })
			run("receive", func() { _ = unmarshal(wire, new(pullerv1.ReadResponse)) })
		}
	}
}
