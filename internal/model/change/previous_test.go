package change

import (
	"bytes"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAReaderOfKeysSeesNoTraceOfAReplacedRow(t *testing.T) {
	c := Change{Key: []byte("k"), Value: []byte("new"), Op: fairfeedv1.Change_PUT}
	bare := Append(nil, &c)
	c.PreviousValue = []byte("old")
	c.Keep(DeletedRows)
	got := Filter(Append(nil, &c), func(c *Change) bool {
		c.Keep(NoPrevious)
		return true
	})
	if !bytes.Equal(got, bare) {
		t.Errorf("got %q, want %q", got, bare)
	}
}
