package contain

import (
	"errors"
	"io"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

func plant() error { panic("a planted bug") }

func goesOn(work func() error) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	_ = Run(func() error { return Run(work) })
	return false
}

func TestNoTestPassesOverAPanic(t *testing.T) {
	if !goesOn(plant) {
		t.Error("it was contained")
	}
}

func TestOnlyAPanicInSharedStateEndsTheProcess(t *testing.T) {
	t.Setenv("GOTRACEBACK", "single")
	if goesOn(plant) {
		t.Error("a panic of the work's own was not contained")
	}
	if !goesOn(func() error { (*budget.Bytes)(nil).TryTake(1); return nil }) {
		t.Error("a panic in a budget was contained")
	}
}

func TestAnotherErrorDoesNotHideAPanic(t *testing.T) {
	t.Setenv("GOTRACEBACK", "single")
	group, ctx := WithContext(t.Context())
	group.Go(func() error { return io.EOF })
	<-ctx.Done()
	group.Go(plant)
	if err := group.Wait(); !errors.Is(err, ErrPanic) {
		t.Errorf("got %v", err)
	}
}
