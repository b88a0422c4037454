package node

import (
	"cmp"
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
)

// kv is the Tikv service. Reads are in read.go; placement decides whatever may write.
type kv struct {
	tikvpb.UnimplementedTikvServer
	*node
}

type (
	command = tikvpb.BatchCommandsRequest_Request
	answer  = tikvpb.BatchCommandsResponse_Response
)

// forward has placement decide a command. A region error means that nothing
// was done; any other error leaves that unknown.
func (n *node) forward(ctx context.Context, c *kvrpcpb.Context, cmd *command, keys ...[]byte) (*answer, *errorpb.Error, error) {
	body, err := cmd.Marshal()
	if err != nil {
		return nil, nil, err
	}
	answered, regionErr := n.submit(c, body, keys)
	if regionErr != nil {
		return nil, regionErr, nil
	}
	select {
	case <-ctx.Done():
		return nil, nil, status.FromContextError(ctx.Err()).Err()
	case reply, ok := <-answered:
		if !ok {
			return nil, nil, status.Error(codes.Unavailable, "the node lost its link with the write in flight")
		}
		if len(reply.Body) == 0 {
			return nil, notLeader(c.RegionId, topology.NoNode), nil
		}
		a := &answer{}
		return a, nil, a.Unmarshal(reply.Body)
	}
}

func (n *node) submit(c *kvrpcpb.Context, body []byte, keys [][]byte) (<-chan *link.Command, *errorpb.Error) {
	n.mu.Lock()
	defer n.unlock()
	s, err := n.leadForLocked(c, keys...)
	if err == nil {
		err = n.checkFlashbackLocked(s, 0)
	}
	switch {
	case err != nil:
		return nil, err
	case n.commands == nil:
		return nil, notLeader(s.ID, topology.NoNode)
	}
	answered := n.askLocked(&link.Command{Shard: s.ID, Term: s.Term, Body: body})
	if answered == nil {
		return nil, serverIsBusy()
	}
	return answered, nil
}

// askLocked needs a link. It returns nil if too many commands await their answers.
func (n *node) askLocked(c *link.Command) <-chan *link.Command {
	if len(n.awaiting) == maxPendingCommands {
		return nil
	}
	n.lastCommand++
	c.ID, n.awaiting[n.lastCommand] = n.lastCommand, make(chan *link.Command, 1)
	n.commands <- c
	return n.awaiting[c.ID]
}

func keysOf(mutations []*kvrpcpb.Mutation) [][]byte {
	keys := make([][]byte, len(mutations))
	for i, m := range mutations {
		keys[i] = m.Key
	}
	return keys
}

func (k *kv) KvPrewrite(ctx context.Context, r *kvrpcpb.PrewriteRequest) (*kvrpcpb.PrewriteResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: r}}, keysOf(r.Mutations)...)
	return cmp.Or(a.GetPrewrite(), &kvrpcpb.PrewriteResponse{RegionError: regionErr}), err
}

// KvPessimisticLock waits a moment before it reports another's lock, since the client asks again at once.
func (k *kv) KvPessimisticLock(ctx context.Context, r *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, error) {
	const lockWait = 10 * time.Millisecond
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_PessimisticLock{PessimisticLock: r}}, keysOf(r.Mutations)...)
	if errs := a.GetPessimisticLock().GetErrors(); len(errs) > 0 && errs[0].Locked != nil && r.WaitTimeout >= 0 {
		sleep(ctx, lockWait)
	}
	return cmp.Or(a.GetPessimisticLock(), &kvrpcpb.PessimisticLockResponse{RegionError: regionErr}), err
}

func (k *kv) KVPessimisticRollback(ctx context.Context, r *kvrpcpb.PessimisticRollbackRequest) (*kvrpcpb.PessimisticRollbackResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_PessimisticRollback{PessimisticRollback: r}}, r.Keys...)
	return cmp.Or(a.GetPessimisticRollback(), &kvrpcpb.PessimisticRollbackResponse{RegionError: regionErr}), err
}

func (k *kv) KvFlush(ctx context.Context, r *kvrpcpb.FlushRequest) (*kvrpcpb.FlushResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_Flush{Flush: r}}, keysOf(r.Mutations)...)
	return cmp.Or(a.GetFlush(), &kvrpcpb.FlushResponse{RegionError: regionErr}), err
}

// BroadcastTxnStatus fills a cache in TiKV, which this store does without.
func (k *kv) BroadcastTxnStatus(context.Context, *kvrpcpb.BroadcastTxnStatusRequest) (*kvrpcpb.BroadcastTxnStatusResponse, error) {
	return &kvrpcpb.BroadcastTxnStatusResponse{}, nil
}

func (k *kv) KvCommit(ctx context.Context, r *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_Commit{Commit: r}}, r.Keys...)
	return cmp.Or(a.GetCommit(), &kvrpcpb.CommitResponse{RegionError: regionErr}), err
}

func (k *kv) KvBatchRollback(ctx context.Context, r *kvrpcpb.BatchRollbackRequest) (*kvrpcpb.BatchRollbackResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_BatchRollback{BatchRollback: r}}, r.Keys...)
	return cmp.Or(a.GetBatchRollback(), &kvrpcpb.BatchRollbackResponse{RegionError: regionErr}), err
}

func (k *kv) KvTxnHeartBeat(ctx context.Context, r *kvrpcpb.TxnHeartBeatRequest) (*kvrpcpb.TxnHeartBeatResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_TxnHeartBeat{TxnHeartBeat: r}}, r.PrimaryLock)
	return cmp.Or(a.GetTxnHeartBeat(), &kvrpcpb.TxnHeartBeatResponse{RegionError: regionErr}), err
}

func (k *kv) KvCheckTxnStatus(ctx context.Context, r *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	k.charge(ctx, control.Usage{StatusChecks: 1})
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_CheckTxnStatus{CheckTxnStatus: r}}, r.PrimaryKey)
	return cmp.Or(a.GetCheckTxnStatus(), &kvrpcpb.CheckTxnStatusResponse{RegionError: regionErr}), err
}

func (k *kv) KvCheckSecondaryLocks(ctx context.Context, r *kvrpcpb.CheckSecondaryLocksRequest) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks{CheckSecondaryLocks: r}}, r.Keys...)
	return cmp.Or(a.GetCheckSecondaryLocks(), &kvrpcpb.CheckSecondaryLocksResponse{RegionError: regionErr}), err
}

func (k *kv) KvResolveLock(ctx context.Context, r *kvrpcpb.ResolveLockRequest) (*kvrpcpb.ResolveLockResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_ResolveLock{ResolveLock: r}}, r.Keys...)
	return cmp.Or(a.GetResolveLock(), &kvrpcpb.ResolveLockResponse{RegionError: regionErr}), err
}

func (k *kv) KvDeleteRange(ctx context.Context, r *kvrpcpb.DeleteRangeRequest) (*kvrpcpb.DeleteRangeResponse, error) {
	a, regionErr, err := k.forward(ctx, r.Context, &command{Cmd: &tikvpb.BatchCommandsRequest_Request_DeleteRange{DeleteRange: r}}, r.StartKey)
	return cmp.Or(a.GetDeleteRange(), &kvrpcpb.DeleteRangeResponse{RegionError: regionErr}), err
}

// BatchCommands answers each request as soon as it is done. The stream has no
// way to fail one request, so an unknown outcome fails them all.
func (k *kv) BatchCommands(call tikvpb.Tikv_BatchCommandsServer) error {
	ctx, fail := context.WithCancelCause(call.Context())
	defer fail(nil)
	var sending sync.Mutex
	serve := func(id uint64, cmd *command) {
		a, err := k.dispatch(ctx, cmd)
		if err == nil {
			sending.Lock()
			defer sending.Unlock()
			err = call.Send(&tikvpb.BatchCommandsResponse{RequestIds: []uint64{id}, Responses: []*answer{a}})
		}
		if err != nil {
			fail(err)
		}
	}
	go func() {
		for {
			batch, err := call.Recv()
			if err != nil {
				fail(err)
				return
			}
			for i := range min(len(batch.Requests), len(batch.RequestIds)) {
				go serve(batch.RequestIds[i], batch.Requests[i])
			}
		}
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (k *kv) dispatch(ctx context.Context, cmd *command) (*answer, error) {
	if cmd.Cmd != nil { // Each kind of command wraps one request.
		if err := k.checkCluster(reflect.ValueOf(cmd.Cmd).Elem().Field(0).Interface()); err != nil {
			return nil, err
		}
	}
	switch c := cmd.Cmd.(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		reply, err := k.KvGet(ctx, c.Get)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_Get{Get: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		reply, err := k.KvBatchGet(ctx, c.BatchGet)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_BatchGet{BatchGet: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		reply, err := k.KvScan(ctx, c.Scan)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_Scan{Scan: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_ScanLock:
		reply, err := k.KvScanLock(ctx, c.ScanLock)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_ScanLock{ScanLock: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		reply, err := k.KvPrewrite(ctx, c.Prewrite)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_Prewrite{Prewrite: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		reply, err := k.KvPessimisticLock(ctx, c.PessimisticLock)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_PessimisticLock{PessimisticLock: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		reply, err := k.KVPessimisticRollback(ctx, c.PessimisticRollback)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_PessimisticRollback{PessimisticRollback: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_Flush:
		reply, err := k.KvFlush(ctx, c.Flush)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_Flush{Flush: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_BufferBatchGet:
		reply, err := k.KvBufferBatchGet(ctx, c.BufferBatchGet)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_BufferBatchGet{BufferBatchGet: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_BroadcastTxnStatus:
		reply, err := k.BroadcastTxnStatus(ctx, c.BroadcastTxnStatus)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_BroadcastTxnStatus{BroadcastTxnStatus: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_DeleteRange:
		reply, err := k.KvDeleteRange(ctx, c.DeleteRange)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_DeleteRange{DeleteRange: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		reply, err := k.KvCommit(ctx, c.Commit)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_Commit{Commit: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		reply, err := k.KvBatchRollback(ctx, c.BatchRollback)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_BatchRollback{BatchRollback: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		reply, err := k.KvTxnHeartBeat(ctx, c.TxnHeartBeat)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_TxnHeartBeat{TxnHeartBeat: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		reply, err := k.KvCheckTxnStatus(ctx, c.CheckTxnStatus)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_CheckTxnStatus{CheckTxnStatus: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks:
		reply, err := k.KvCheckSecondaryLocks(ctx, c.CheckSecondaryLocks)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_CheckSecondaryLocks{CheckSecondaryLocks: reply}}, err
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		reply, err := k.KvResolveLock(ctx, c.ResolveLock)
		return &answer{Cmd: &tikvpb.BatchCommandsResponse_Response_ResolveLock{ResolveLock: reply}}, err
	}
	return nil, status.Errorf(codes.Unimplemented, "the lab's store does not serve %T", cmd.Cmd)
}
