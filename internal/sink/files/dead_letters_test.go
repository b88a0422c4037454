package files

import (
	"net/url"
	"os"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

func TestNoDeadLetterIsStoredBelowAMissingMount(t *testing.T) {
	letters, err := ParseDeadLetters(&url.URL{Scheme: "file", Opaque: "letters"}, destination.NewParams(""))
	if err != nil {
		t.Fatal(err)
	}
	mounted, unmounted := destination.Environment{FileDir: t.TempDir()}, destination.Environment{FileDir: t.TempDir(), Dry: true, Passive: true}
	for env, works := range map[*destination.Environment]bool{&mounted: true, &unmounted: false} {
		if err := letters.Check(t.Context(), *env); err != nil {
			t.Fatal(err)
		}
		if _, err := letters.Store(t.Context(), *env, "orders", &change.Change{Key: []byte("k")}, "refused"); (err == nil) != works {
			t.Errorf("where it should work (%t), storing gives %v", works, err)
		}
	}
	if left, _ := os.ReadDir(unmounted.FileDir); len(left) > 0 {
		t.Errorf("the machine's own disk has %v", left)
	}
}
