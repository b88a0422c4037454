package tikv

import (
	"context"
	"testing"

	pd "github.com/tikv/pd/client"
)

type droppingPlacement struct{ pd.Client }

func (droppingPlacement) GetTS(context.Context) (physical, logical int64, _ error) { return 0, 7, nil }

func TestDroppedRequestIsNotATimestamp(t *testing.T) {
	store := &Store{pd: droppingPlacement{}}
	if ts, err := store.Now(t.Context()); err == nil {
		t.Errorf("the time is %d", ts)
	}
}
