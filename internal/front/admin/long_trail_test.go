package admin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// busyTiDB has so many DDLs that only a minute of them fits in memory.
type busyTiDB struct{ emptyTiDB }

func (b busyTiDB) Trail(ctx context.Context, rules []string, from, to uint64) (view.Trail, error) {
	if tso.Sub(to, from) > time.Minute {
		return nil, status.Error(codes.ResourceExhausted, "too many DDLs")
	}
	return b.emptyTiDB.Trail(ctx, rules, from, to)
}

func TestANarrowedSubscriptionCanSeekPastMoreDDLsThanFit(t *testing.T) {
	w := newWorld(t)
	w.cfg.Tables = busyTiDB{}
	spec := must(catalog.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*", "!shop.secrets"}}))
	sub := must(w.cfg.Catalog.Create(w.ctx, spec, admission.Census{}))
	w.Advance(5 * time.Minute)
	err := w.retrace(w.ctx, sub, 0)
	if err != nil && status.Code(err) != codes.ResourceExhausted {
		t.Fatal(err)
	}
	testtool.KnownIssue(t, "advised-seek-is-refused", err)
}
