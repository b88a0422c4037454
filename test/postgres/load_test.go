package postgres

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestASnapshotWhoseParentsComeLastIsCommittedAtOnce(t *testing.T) {
	db := newDatabase(t)
	s := db.retrying(sinktest.Part)
	db.exec("ALTER TABLE orders ADD parent text DEFAULT 'root' REFERENCES orders INITIALLY DEFERRED")
	var children []string
	for i := range 6 { // They are too large to wait.
		children = append(children, fmt.Sprint(i, "=", strings.Repeat("v", 1<<20)))
	}
	var await func(context.Context) error
	sinktest.Must(t, s.do(func() error {
		if err := scan(s, children...); err != nil {
			return err
		}
		if err := s.Flush(at(0)); err != nil {
			return err
		}
		ended, end := context.WithCancel(t.Context())
		end()
		if await = s.Writer.(destination.Lazy).Unsynced(); await == nil || await(ended) == nil {
			t.Fatal("rows may be acknowledged that are not committed")
		}
		return commit(s, 2, "root=")
	}))
	sinktest.Must(t, await(t.Context()))
	db.expect("SELECT count(*)::text FROM orders", "7")
	db.expectWatermarks("2")
}
