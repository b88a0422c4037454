package cluster

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAPullerJoinsThoughTheLayoutIsDamaged(t *testing.T) {
	f := newFixture(t)
	must(f.etcd.Put(t.Context(), layoutKey, "junk"))
	_, wrong := Join(t.Context(), f.config("a:1"))
	testtool.KnownIssue(t, "damaged-layout-stops-start", wrong)

	if !strings.Contains(wrong.Error(), "delete that key") {
		t.Errorf("the refusal names no remedy: %v", wrong)
	}
	must(f.etcd.Delete(t.Context(), layoutKey))
	f.startSettled(1)
}
