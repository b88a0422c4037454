package packing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const now = 1_800_000_000_000 << 18

// link holds frames as they cross a connection.
type link [][]byte

func pack(t testing.TB, message *pullerv1.ReadResponse, omitReplaced bool) link {
	t.Helper()
	return packAs(t, message, Options{OmitReplaced: omitReplaced})
}

func packAs(t testing.TB, message *pullerv1.ReadResponse, options Options) (sent link) {
	t.Helper()
	frames, err := Frames(message, options)
	for _, frame := range frames {
		var encoded []byte
		if buffer, ok := frame.(mem.Buffer); !ok {
			encoded, err = proto.Marshal(frame.(proto.Message))
		} else if encoded = buffer.ReadOnlyData(); len(encoded) > budget.SmallBytes {
			t.Errorf("a frame has %d bytes", len(encoded))
		}
		sent = append(sent, encoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	return sent
}

func (l *link) RecvMsg(frame any) error {
	if len(*l) == 0 {
		return io.EOF
	}
	*frame.(*mem.Buffer), *l = mem.SliceBuffer((*l)[0]), (*l)[1:]
	return nil
}

func receive(from link) (*pullerv1.ReadResponse, error) {
	return Receive(&from, func(int) error { return nil })
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// awkwardChanges often repeats each field of the last change, and often gives it an extreme.
func awkwardChanges(random *rand.Rand) (encoded []byte) {
	text := func() []byte {
		b := make([]byte, oneOf(random, 0, 1, 7, 8, 9, 127, 128, random.IntN(20_000), random.IntN(2)*(frameBytes-random.IntN(100))))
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
		sent.WaitingFor = strings.Repeat("x", oneOf(random, 0, 0, random.IntN(50_000)))
		want := proto.CloneOf(sent)
		for _, options := range []Options{{}, {Verbatim: true}} {
			if got, err := receive(packAs(t, sent, options)); err != nil || !proto.Equal(got, want) || !proto.Equal(sent, want) {
				t.Fatalf("seed %d: with %+v the message differs, with error %v", seed, options, err)
			}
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
	for _, replaced := range [][]byte{old, make([]byte, 3*frameBytes)} {
		got, err := receive(pack(t, &pullerv1.ReadResponse{Changes: encode(change.Change{PreviousValue: replaced})}, true))
		if want := encode(change.Change{PreviousEmpty: true}); err != nil || !bytes.Equal(got.Changes, want) {
			t.Errorf("got %.100q, %v; want %q", got.GetChanges(), err, want)
		}
	}
}

func TestDamageIsAnErrorAndNoPanic(t *testing.T) {
	sent := &pullerv1.ReadResponse{Changes: tableRows(5, 10, fairfeedv1.Change_PUT)}
	frame := pack(t, sent, false)[0]
	for i := 1; i < len(frame); i++ {
		if _, err := receive(link{frame[:i]}); err == nil {
			t.Errorf("the first %d bytes passed for all", i)
		}
		for b := range 256 {
			damaged := bytes.Clone(frame)
			damaged[i] = byte(b)
			if got, err := receive(link{damaged}); err == nil && len(got.Changes) != len(sent.Changes) {
				t.Errorf("byte %d as %d gave %d bytes, of %d", i, b, len(got.Changes), len(sent.Changes))
			}
		}
	}
}

func TestAMessageIsJoinedOnlyOnceThereIsRoomAndNeverInPart(t *testing.T) {
	sent := &pullerv1.ReadResponse{Changes: tableRows(2, 100_000, fairfeedv1.Change_PUT), ResolvedTs: now}
	frames := pack(t, sent, false)
	for i := range frames {
		if got, err := receive(frames[:i]); got != nil || !errors.Is(err, io.EOF) {
			t.Errorf("%d of %d frames gave a message, or %v", i, len(frames), err)
		}
	}
	unread, errFull := frames, errors.New("full")
	_, err := Receive(&unread, func(bytes int) error {
		if bytes != len(sent.Changes) {
			t.Errorf("it asked for %d bytes, of %d", bytes, len(sent.Changes))
		}
		return errFull
	})
	if !errors.Is(err, errFull) || len(unread) != len(frames)-1 {
		t.Errorf("with no room it left %d of %d frames: %v", len(unread), len(frames), err)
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
		frames := pack(t, &pullerv1.ReadResponse{Changes: encoded}, false)
		overhead := len(bytes.Join(frames, nil)) - 50*(len(frames)-1) // Each further frame has a header, and a whole key and timestamps.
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
		frames := pack(b, response, false)
		run := func(name string, work func()) {
			b.Run(fmt.Sprintf("%dx%d/%s", size.count, size.valueBytes, name), func(b *testing.B) {
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.count), "ns/change")
				b.ReportMetric(float64(len(bytes.Join(frames, nil)))/float64(size.count), "B/change")
			})
		}
		run("send", func() {
			frames, _ := Frames(response, Options{})
			for _, frame := range frames {
				frame.(mem.Buffer).Free()
			}
		})
		run("receive", func() { _, _ = receive(frames) })
	}
}
