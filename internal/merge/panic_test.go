package merge

import (
	"errors"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// bomb panics in the piece that looks at it.
type bomb struct{ error }

func (bomb) GRPCStatus() *status.Status { panic("a planted bug") }

func TestAPanicInALegOrAPieceEndsTheStream(t *testing.T) {
	t.Setenv("GOTRACEBACK", "single")
	for _, failure := range []error{contain.ErrPanic, bomb{}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(1)
			cluster.cut([]int{20}, []string{"a"}, []string{"b"})
			cluster.set("b", condition{refusal: failure})
			if err := newConsumer(cluster, plenty).read(t.Context(), forever); !errors.Is(err, contain.ErrPanic) {
				t.Errorf("the stream ended with %v", err)
			}
		})
	}
}
