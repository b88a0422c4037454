package files

import (
	"context"
	"testing"
	"unicode/utf8"
)

// savedInLatin1 is a place whose every file someone has replaced.
type savedInLatin1 struct{ place }

func (savedInLatin1) Read(context.Context, string) ([]byte, error) { return []byte("caf\xe9\r\n"), nil }

// The catalog stores it in a protobuf string.
func TestAPlacesNameIsTextWhateverItsFileHolds(t *testing.T) {
	identity, err := new(files).identify(t.Context(), savedInLatin1{}, false)
	if err != nil || !utf8.ValidString(identity.Place) {
		t.Errorf("the place is %q, with error %v", identity.Place, err)
	}
}
