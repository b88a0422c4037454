package backend

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// BatchWrites is short of the 128 operations that etcd allows, a nested transaction's included.
const BatchWrites = 120

// Etcd is a client whose calls have a time limit, and whose errors have gRPC codes.
type Etcd struct {
	Client *clientv3.Client
	// Name is what errors call it.
	Name string
	term atomic.Uint64
}

// Term returns that of etcd's leader in its last answer to a transaction.
func (e *Etcd) Term() uint64 { return e.term.Load() }

func (e *Etcd) Get(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return Call(ctx, e.Name, func(ctx context.Context) (*clientv3.GetResponse, error) { return e.Client.Get(ctx, key, opts...) })
}

// Txn runs ops if every condition holds. After an error, they may or may not have run.
func (e *Etcd) Txn(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	resp, err := Call(ctx, e.Name, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return e.Client.Txn(ctx).If(when...).Then(ops...).Commit()
	})
	if err == nil {
		e.term.Store(resp.Header.RaftTerm)
	}
	return resp, err
}

// Commit is Txn for a write. It returns the new revision, or ErrConflict if a condition has failed.
func (e *Etcd) Commit(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	resp, err := e.Txn(ctx, when, ops...)
	if err != nil || !resp.Succeeded {
		return 0, cmp.Or(err, fail.ErrConflict)
	}
	return resp.Header.Revision, nil
}

func (e *Etcd) Grant(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	granted, err := Call(ctx, e.Name, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return e.Client.Grant(ctx, int64(ttl.Seconds()))
	})
	if err != nil {
		return 0, err
	}
	return granted.ID, nil
}

// Conditions lists those of a transaction.
func Conditions(all ...clientv3.Cmp) []clientv3.Cmp { return all }

// RevisionIs holds if key was last written at revision, or is absent and revision is 0.
func RevisionIs(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// PutOp stores a message.
func PutOp(key string, m proto.Message) clientv3.Op {
	return clientv3.OpPut(key, string(convert.Bytes(m)))
}

const pageRecords = 5000

type getter func(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error)

// ReadAll visits the records under prefix, as of the revision that it returns.
func ReadAll(ctx context.Context, get getter, prefix string, visit func(*mvccpb.KeyValue) error) (revision int64, _ error) {
	for from, more := prefix, true; more; {
		resp, err := get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(pageRecords), clientv3.WithRev(revision))
		for i := 0; err == nil && i < len(resp.Kvs); i++ {
			from, err = keys.Next(string(resp.Kvs[i].Key)), visit(resp.Kvs[i])
		}
		if err != nil {
			return 0, err
		}
		revision, more = cmp.Or(revision, resp.Header.Revision), resp.More
	}
	return revision, nil
}

// FirstKV returns what a transaction's read of one key found, or an empty record.
func FirstKV(resp *clientv3.TxnResponse, op int) *mvccpb.KeyValue {
	if found := resp.Responses[op].GetResponseRange().Kvs; len(found) > 0 {
		return found[0]
	}
	return new(mvccpb.KeyValue)
}
