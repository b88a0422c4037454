package tikv

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/metadata"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// answerWith is a node that answers a registration with messages, and then keeps the stream open.
func answerWith(messages ...*cdcpb.ChangeDataEvent) *fakeStore {
	return &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
		_, err := stream.Recv()
		for _, message := range messages {
			err = errors.Join(err, stream.Send(message))
		}
		<-stream.Context().Done()
		return err
	}}
}

func errorMessage(failure *cdcpb.Error) *cdcpb.ChangeDataEvent {
	return &cdcpb.ChangeDataEvent{Events: []*cdcpb.Event{{RegionId: 1, RequestId: 1, Event: &cdcpb.Event_Error{Error: failure}}}}
}

func register(t *testing.T, fake *fakeStore, request Request) Stream {
	stream, err := connect(t, fake).OpenStream(t.Context(), request.Route.Node)
	if err != nil {
		t.Fatal(err)
	}
	if err := stream.Send(request); err != nil {
		t.Fatal(err)
	}
	return stream
}

// TiKV accepts a request that gets any of this wrong, and then sends too much or no resolved timestamps.
func TestRegistrationIsWrittenAsTiKVReadsIt(t *testing.T) {
	requests := make(chan *cdcpb.ChangeDataRequest, 1)
	register(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
		if features := metadata.ValueFromIncomingContext(stream.Context(), "features"); !slices.Equal(features, []string{"stream-multiplexing"}) {
			t.Errorf("the features are %q", features)
		}
		request, err := stream.Recv()
		requests <- request
		return err
	}}, Request{Group: 5, Route: wholeRoute, Checkpoint: 100})

	r := <-requests
	if r.Header.ClusterId != fakeClusterID || r.Header.TicdcVersion != "8.5.0" || r.KvApi != cdcpb.ChangeDataRequest_TiDB ||
		r.RequestId != 5 || r.RegionId != 1 || r.RegionEpoch.Version != 3 || r.CheckpointTs != 100 {
		t.Errorf("the request is %v", r)
	}
	_, start, startErr := codec.DecodeBytes(r.StartKey, nil)
	_, end, endErr := codec.DecodeBytes(r.EndKey, nil)
	if err := errors.Join(startErr, endErr); err != nil || len(start) != 0 || string(end) != keys.Infinity {
		t.Errorf("the bounds of an unbounded range are %q and %d bytes, error %v", start, len(end), err)
	}
}

func TestEveryErrorHasItsReason(t *testing.T) {
	for want, failure := range map[Reason]*cdcpb.Error{
		NotLeader:       {NotLeader: new(errorpb.NotLeader)},
		EpochNotMatch:   {EpochNotMatch: new(errorpb.EpochNotMatch)},
		ShardNotFound:   {RegionNotFound: new(errorpb.RegionNotFound)},
		Busy:            {ServerIsBusy: new(errorpb.ServerIsBusy)},
		Congested:       {Congested: new(cdcpb.Congested)},
		Duplicate:       {DuplicateRequest: new(cdcpb.DuplicateRequest)},
		Incompatible:    {Compatibility: new(cdcpb.Compatibility)},
		ClusterMismatch: {ClusterIdMismatch: new(cdcpb.ClusterIDMismatch)},
	} {
		var b Batch
		if err := b.decode(encode(t, errorMessage(failure))); err != nil || b.Events[0].Err.Reason != want {
			t.Errorf("%v was read as %v, error %v", failure, b.Events[0].Err, err)
		}
	}
}

func TestLeaderHintIsKept(t *testing.T) {
	var b Batch
	hint := &errorpb.NotLeader{Leader: &metapb.Peer{Id: 102, StoreId: 2}}
	if err := b.decode(encode(t, errorMessage(&cdcpb.Error{NotLeader: hint}))); err != nil {
		t.Fatal(err)
	}
	if failure := b.Events[0].Err; failure.LeaderNode != 2 || failure.LeaderPeer != 102 {
		t.Fatalf("the hint was read as %+v", *failure)
	}
}

// A node refuses reads that name another shard's peer, although its feed takes no notice.
func TestSplitChildrenHaveTheirOwnPeers(t *testing.T) {
	children := []*metapb.Region{region(2, "", "m"), region(1, "m", "")}
	fake := answerWith(errorMessage(&cdcpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: children}}))
	batch, err := register(t, fake, Request{Group: 1, Route: wholeRoute}).Recv()
	if err != nil {
		t.Fatal(err)
	}
	if got := batch.Events[0].Err.Current(2); len(got) != 2 || got[0].Range != span("", "m") || got[0].Peer != 202 || got[1].Peer != 102 {
		t.Fatalf("the children are %+v", got)
	}
}

func TestRemovedNodeIsNotDialled(t *testing.T) {
	if _, err := connect(t, answerWith()).OpenStream(t.Context(), 4); err == nil || !strings.Contains(err.Error(), "removed") {
		t.Fatalf("got error %v", err)
	}
}

func TestHistoryIsTheScanBetweenItsTimestamps(t *testing.T) {
	scan := rowsMessage(
		&cdcpb.Event_Row{Type: Prewrite, StartTs: 150}, &cdcpb.Event_Row{Type: Committed, CommitTs: 201},
		&cdcpb.Event_Row{Type: Committed, CommitTs: 200}, &cdcpb.Event_Row{Type: Commit, CommitTs: 190},
		&cdcpb.Event_Row{Type: Committed, CommitTs: 101}, &cdcpb.Event_Row{Type: Committed, CommitTs: 100},
	)
	for name, test := range map[string]struct {
		last  *cdcpb.ChangeDataEvent
		fails bool
	}{
		"whole":     {rowsMessage(&cdcpb.Event_Row{Type: Initialized}), false},
		"cut short": {errorMessage(&cdcpb.Error{Congested: new(cdcpb.Congested)}), true},
	} {
		var visited []uint64
		err := connect(t, answerWith(scan, test.last)).History(t.Context(), someHistory, func(row *Row) bool {
			visited = append(visited, row.CommitTS)
			return true
		})
		if (err != nil) != test.fails || !slices.Equal(visited, []uint64{200, 101}) {
			t.Errorf("%s: visited %v, error %v", name, visited, err)
		}
	}
}

// The node does not answer the withdrawal of a registration that has ended.
func TestHistoryThatIsCutShortAwaitsNoSecondError(t *testing.T) {
	message := rowsMessage(&cdcpb.Event_Row{Type: Committed, CommitTs: 150})
	message.Events = append(message.Events, errorMessage(&cdcpb.Error{NotLeader: new(errorpb.NotLeader)}).Events...)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := connect(t, answerWith(message)).History(ctx, someHistory, func(*Row) bool { return false }); err != nil || ctx.Err() != nil {
		t.Errorf("the read ended with %v, and its context with %v", err, ctx.Err())
	}
}

// A node that fails to send to a client ends the shard's registrations for all the others too.
func TestEveryStreamEndsWithAHalfClose(t *testing.T) {
	history := func(long, cancelled bool) func(context.Context, func(), *Store) error {
		return func(ctx context.Context, cancel func(), store *Store) error {
			request := someHistory
			if request.Long = long; cancelled {
				request.Heard = cancel
			}
			return store.History(ctx, request, func(*Row) bool { return true })
		}
	}
	for name, test := range map[string]struct {
		use  func(ctx context.Context, cancel func(), store *Store) error
		want error
	}{
		"history": {history(false, false), nil}, "long history": {history(true, false), nil},
		"cancelled history": {history(false, true), context.Canceled}, "cancelled long history": {history(true, true), context.Canceled},
		"feed": {func(ctx context.Context, cancel func(), store *Store) error {
			stream, err := store.OpenStream(ctx, 1)
			if err != nil {
				return err
			}
			for err = stream.Send(Request{Route: wholeRoute}); err == nil; cancel() {
				_, err = stream.Recv()
			}
			return err
		}, context.Canceled},
	} {
		ended := make(chan error, 1)
		store := connect(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
			_, err := stream.Recv()
			for _, message := range []*cdcpb.ChangeDataEvent{rowsMessage(), rowsMessage(&cdcpb.Event_Row{Type: Initialized})} {
				message.Events[0].RequestId = 1
				err = errors.Join(err, stream.Send(message))
			}
			request, end := stream.Recv()
			if request.GetDeregister() != nil { // It goes unanswered, so the stream is not kept.
				_, end = stream.Recv()
			}
			ended <- errors.Join(err, end, stream.Context().Err())
			return nil
		}})
		ctx, cancel := context.WithCancel(t.Context())
		err := test.use(ctx, cancel, store)
		cancel()
		if end := <-ended; !errors.Is(err, test.want) || end.Error() != io.EOF.Error() {
			t.Errorf("%s ended with %v, and the node saw %v", name, err, end)
		}
	}
}

type silentMessages struct {
	messages
	life context.Context
}

func (silentMessages) Send(...[]byte) error      { return nil }
func (silentMessages) Unanswered() time.Duration { return time.Second }

func (m silentMessages) receive(*Batch) error {
	<-m.life.Done()
	return m.life.Err()
}

func TestTheStreamOfASilentNodeEndsAtOnce(t *testing.T) {
	store := connect(t, new(fakeStore))
	if err := store.meet(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := store.newFeedStream(ctx, 1, func(life context.Context) (messages, error) { return silentMessages{life: life}, nil })
		if err != nil || stream.Send() != nil {
			t.Fatal(err)
		}
		began := time.Now()
		cancel()
		if _, err := stream.Recv(); !errors.Is(err, context.Canceled) || time.Since(began) > 0 {
			t.Errorf("got %v after %s", err, time.Since(began))
		}
	})
}

// Each write to an unfed key may end the registration, so a long scan would never be whole.
func TestHistoryResumesWhereAWriteEndedIt(t *testing.T) {
	version := func(key string, ts uint64) *cdcpb.Event_Row {
		return &cdcpb.Event_Row{Type: Committed, Key: []byte(key), CommitTs: ts}
	}
	all := []*cdcpb.Event_Row{version("order/1", 120), version("refund/1", 130), version("refund/1", 110), version("refund/2", 140), {Type: Initialized}}
	for name, rowsPerTry := range map[string][]int{"now and then": {2, 0, 4}, "each time": {1, 1, 1}, "at once": {0, 0, 0}} {
		fake := &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
			for _, count := range rowsPerTry {
				request, err := stream.Recv()
				if err != nil {
					return err
				}
				_, start, _ := codec.DecodeBytes(request.StartKey, nil)
				rows := slices.DeleteFunc(slices.Clone(all), func(r *cdcpb.Event_Row) bool { return r.Key != nil && string(r.Key) < string(start) })
				for _, message := range []*cdcpb.ChangeDataEvent{rowsMessage(rows[:count]...), errorMessage(&cdcpb.Error{RegionNotFound: new(errorpb.RegionNotFound)})} {
					message.Events[0].RequestId = request.RequestId
					_ = stream.Send(message)
				}
			}
			<-stream.Context().Done()
			return nil
		}}
		for _, row := range all[:4] {
			fake.keep("write", string(row.Key), row.CommitTs, "D\x01")
		}
		var visited []uint64
		err := connect(t, fake).History(t.Context(), someHistory, func(row *Row) bool {
			visited = append(visited, row.CommitTS)
			return true
		})
		if err != nil || !slices.Equal(visited, []uint64{120, 130, 110, 140}) {
			t.Errorf("%s: visited %v, error %v", name, visited, err)
		}
	}
}

func TestBothSidesOfTheUnfedKeysShareAStream(t *testing.T) {
	pieces := slices.Collect(wholeRoute.Pieces)
	if len(pieces) != 3 || pieces[0].Unfed() || !pieces[1].Unfed() || pieces[2].Unfed() || pieces[0].Name() == pieces[2].Name() {
		t.Fatalf("the pieces are %+v", pieces)
	}
	for _, piece := range []Route{pieces[0], pieces[2]} {
		batch, err := register(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
			request, err := stream.Recv()
			if err != nil || request.RegionId != wholeRoute.Shard {
				return errors.New("no such shard")
			}
			return stream.Send(&cdcpb.ChangeDataEvent{
				Events:     []*cdcpb.Event{{RegionId: request.RegionId, RequestId: request.RequestId}},
				ResolvedTs: &cdcpb.ResolvedTs{Regions: []uint64{request.RegionId}, RequestId: request.RequestId},
			})
		}}, Request{Group: 5, Route: piece}).Recv()
		if err != nil {
			t.Fatal(err)
		}
		if e, r := batch.Events[0], batch.Resolved; e.Group != 5 || r.Group != 5 || e.Shard != piece.Name() || r.Shards[0] != piece.Name() {
			t.Errorf("%v was answered as %+v and %+v", piece.Range, e, r)
		}
	}
}

var someHistory = HistoryRequest{Route: wholeRoute, Span: span("a", "z"), From: 100, To: 200, Heard: func() {}}
