package position

import (
	"bytes"
	"slices"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestASealedPositionIsExactWithItsKeyAndWiderWithout(t *testing.T) {
	key, unprinted := NewKey(), keys.Set{{Start: "tA", End: "tB"}}
	exact := Position{TS: 5, Unscanned: keys.Set{{Start: "tSECRET", End: "u"}}}
	wider := Position{TS: 5, Unscanned: keys.Set{{Start: "t", End: "u"}}, Widened: true}
	token, err := key.Seal(&pullerv1.Reader{Name: "s"}, exact, wider)
	if err != nil || bytes.Contains(token, []byte("SECRET")) {
		t.Fatalf("it is %q (error: %v)", token, err)
	}
	// Consumers edit positions without the key.
	reader, shown, _ := Decode(token)
	token, _ = Encode(reader, shown.AlsoUnscanned(unprinted))
	token, _ = WithTS(token, 7)
	if _, got, err := key.Open(token); err != nil || got.TS != 7 || got.Widened || !slices.Equal(got.Unscanned, exact.Unscanned.Union(unprinted)) {
		t.Errorf("its key reads %+v (error: %v)", got, err)
	}
	for _, other := range []Key{nil, NewKey()} {
		if _, got, err := other.Open(token); err != nil || got.TS != 7 || !got.Widened || got.sealed != nil || !slices.Equal(got.Unscanned, wider.Unscanned) {
			t.Errorf("another reads %+v (error: %v)", got, err)
		}
	}
}
