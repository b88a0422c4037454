package txn

import (
	"math"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// flush is a pipelined transaction's prewrite. A later generation replaces the
// transaction's own lock, and a repeated or earlier one changes nothing.
func (d *Decision) flush(r *kvrpcpb.FlushRequest) (errs []*kvrpcpb.KeyError) {
	if r.Generation == 0 {
		return append(errs, abort("generation should be greater than 0 for Flush requests"))
	}
	lock := mvcc.Lock{Primary: r.PrimaryKey, TTLMillis: r.LockTtl, MinCommitTS: r.StartTs + 1, TxnSize: math.MaxUint64, Generation: r.Generation}
	for _, m := range r.Mutations {
		e, next := d.Data.Get(m.Key), lock
		commitTS, _ := e.Outcome(r.StartTs)
		if commitTS != 0 || e.LockedBy(r.StartTs) && e.Lock.Generation >= r.Generation {
			continue
		}
		if e.LockedBy(r.StartTs) {
			next = succeed(e.Lock, next)
		} else if err := d.conflictSince(r.StartTs, r.StartTs, r.PrimaryKey, m, &e); err != nil {
			errs = append(errs, err)
			continue
		}
		if m.Op != kvrpcpb.Op_CheckNotExists {
			next.Version = versionOf(m, r.StartTs)
			d.write(workload.Prewrite, m.Key, next)
		}
	}
	if len(errs) > 0 {
		d.Writes = nil
	}
	return errs
}
