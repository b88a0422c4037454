package position

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Consumers have stored tokens like this one: it must decode for ever.
const goldenHex = "01a25af60a0a100a066f72646572731007180220012803108780b08fdaf2cf97061a060a01611201631a030a0178"

var (
	golden, _      = hex.DecodeString(goldenHex)
	goldenReader   = &pullerv1.Reader{Name: "orders", SubscriptionId: 7, Generation: 2, Part: 1, Session: 3}
	goldenPosition = Position{TS: 445644800032243719, Unscanned: keys.Set{{Start: "a", End: "c"}, {Start: "x", End: keys.Infinity}}}
)

func equal(a, b Position) bool { return a.TS == b.TS && slices.Equal(a.Unscanned, b.Unscanned) }

func TestGoldenToken(t *testing.T) {
	if token, err := Encode(goldenReader, goldenPosition); err != nil || !slices.Equal(token, golden) {
		t.Errorf("Encode = %x, %v; want %s", token, err, goldenHex)
	}
	if reader, p, err := Decode(golden); err != nil || !proto.Equal(reader, goldenReader) || !equal(p, goldenPosition) {
		t.Errorf("Decode = %v, %v, %v", reader, p, err)
	}
}

func TestDamageIsNoticed(t *testing.T) {
	for i := range golden {
		if _, _, err := Decode(golden[:i]); err == nil {
			t.Errorf("the first %d bytes decode", i)
		}
		for bit := range 8 {
			damaged := slices.Clone(golden)
			damaged[i] ^= 1 << bit
			if _, _, err := Decode(damaged); err == nil {
				t.Errorf("it decodes with bit %d of byte %d flipped", bit, i)
			}
		}
	}
}

func TestLaterFormatIsNamed(t *testing.T) {
	if _, _, err := Decode(append([]byte{2}, golden[1:]...)); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("the error is %v", err)
	}
}

// FuzzDecode gives each body a valid header, which the fuzzer would never find.
func FuzzDecode(f *testing.F) {
	f.Add(golden[headerBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		header := binary.BigEndian.AppendUint32([]byte{formatVersion}, crc32.ChecksumIEEE(body))
		reader, p, err := Decode(append(header, body...))
		if err != nil {
			return
		}
		token, err := Encode(reader, p)
		if err != nil {
			t.Fatal(err)
		}
		if readerAgain, again, err := Decode(token); err != nil || !proto.Equal(reader, readerAgain) || !equal(p, again) {
			t.Fatalf("%v at %v came back as %v at %v, %v", reader, p, readerAgain, again, err)
		}
	})
}

func TestAnOriginGoesBackWithItsPosition(t *testing.T) {
	at := Position{TS: 5, Widened: true, Origin: &Origin{Edition: 3, TS: 8}}
	if origin := at.OriginAt(9); origin.TS != 5 || origin.Edition != 3 {
		t.Errorf("the origin is %+v", origin)
	}
}
