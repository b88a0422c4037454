package packing

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

func packWith(t *testing.T, c *Compressor, encoded []byte) (sent link) {
	t.Helper()
	frames, err := Frames(&pullerv1.ReadResponse{Changes: encoded, ResolvedTs: now}, Options{Compressor: c})
	if err != nil {
		t.Fatal(err)
	}
	for _, frame := range frames {
		if buffer, ok := frame.(mem.Buffer); ok {
			sent = append(sent, buffer.ReadOnlyData())
		} else {
			last, _ := proto.Marshal(frame.(proto.Message))
			sent = append(sent, last)
		}
	}
	return sent
}

func always() bool { return true }

func TestACompressedMessageArrivesAsItWasSent(t *testing.T) {
	for seed := range uint64(100) {
		encoded := awkwardChanges(rand.New(rand.NewPCG(seed, 0)))
		sent := packWith(t, &Compressor{HasTime: always}, encoded)
		if got, err := receive(sent); err != nil || !bytes.Equal(got.Changes, encoded) || got.ResolvedTs != now {
			t.Fatalf("seed %d: the message differs, with error %v", seed, err)
		}
	}
}

func TestFramesAreCompressedOnlyWhereThatPays(t *testing.T) {
	noise := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	random, dull := change.Append(nil, &change.Change{Key: []byte("k"), Value: noise}), tableRows(50, 100, fairfeedv1.Change_PUT)
	shrinks := func(c *Compressor, encoded []byte) bool {
		return len(packWith(t, c, encoded)[0]) < len(packWith(t, nil, encoded)[0])
	}
	c := &Compressor{HasTime: always}
	if !shrinks(c, dull) || shrinks(&Compressor{HasTime: func() bool { return false }}, dull) {
		t.Error("dull rows must shrink if there is time, and only then")
	}
	if shrinks(c, random) || shrinks(c, dull) {
		t.Error("random bytes must be left alone, and make it rest")
	}
	for range restFrames {
		packWith(t, c, dull)
	}
	if !shrinks(c, dull) {
		t.Error("it never tried again")
	}
}

func TestADamagedCompressedFrameIsNoPanic(t *testing.T) {
	encoded := tableRows(50, 100, fairfeedv1.Change_PUT)
	frame := packWith(t, &Compressor{HasTime: always}, encoded)[0]
	for i := 1; i < len(frame); i++ {
		damaged := bytes.Clone(frame)
		damaged[i] ^= 0x55
		if got, err := receive(link{damaged}); err == nil && len(got.Changes) != len(encoded) {
			t.Errorf("byte %d gave %d bytes, of %d", i, len(got.Changes), len(encoded))
		}
	}
}
