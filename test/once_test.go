package test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// ledger is a database that counts how often each key was changed, and stores a position with that.
type ledger struct {
	t    *testing.T
	sh   shell
	name string

	mu       sync.Mutex
	position []byte
	applied  map[string]int
}

func newLedger(t *testing.T, name string) *ledger {
	l := &ledger{t: t, sh: newShell(t), name: name, applied: map[string]int{}}
	l.sh.ok(fmt.Sprintf(`fairfeed subscription create %s --prefix %[1]s/ --start now`, name))
	return l
}

func connect(t *testing.T, options ...grpc.DialOption) *client.Client {
	api, err := client.New(client.Config{Addrs: []string{demo.server}, DialOptions: options})
	check(t, err)
	t.Cleanup(func() { _ = api.Close() })
	return api
}

func (l *ledger) subscribe(options client.Options, dial ...grpc.DialOption) *client.Batches {
	stream, err := connect(l.t, dial...).Subscribe(l.t.Context(), l.name, options)
	check(l.t, err)
	l.t.Cleanup(stream.Close)
	batches := stream.Batches(client.BatchOptions{})
	l.t.Cleanup(batches.Close)
	return batches
}

func (l *ledger) stored() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.position
}

// applyUntil saves batches until one has the key, or until they end if that is empty.
func (l *ledger) applyUntil(batches *client.Batches, key string) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	for found := false; !found; {
		batch, err := batches.Next(ctx)
		if err != nil {
			return err
		}
		var changed []string
		for c, err := range batch.Changes() {
			if err != nil {
				return err
			}
			changed, found = append(changed, string(c.Key)), found || string(c.Key) == l.name+"/"+key
		}
		l.mu.Lock()
		if !bytes.Equal(batch.After, l.position) {
			l.t.Error("a batch does not follow the stored position")
		}
		for _, key := range changed {
			l.applied[key]++
		}
		l.position = batch.Position
		l.mu.Unlock()
	}
	return nil
}

func (l *ledger) write(batches *client.Batches, key string) {
	l.sh.ok(fmt.Sprintf(`put %s/%s x`, l.name, key))
	check(l.t, l.applyUntil(batches, key))
}

// repeated returns an error if any change was applied twice.
func (l *ledger) repeated() error {
	for key, times := range l.applied {
		if times > 1 {
			return fmt.Errorf("%s was applied %d times", key, times)
		}
	}
	return nil
}

// goOn has a consumer apply batches until it is displaced, which the result waits for.
func (l *ledger) goOn(batches *client.Batches) (await func()) {
	var running sync.WaitGroup
	running.Go(func() {
		if err := l.applyUntil(batches, ""); status.Code(err) != codes.Aborted {
			l.t.Errorf("the old consumer ended with %v", err)
		}
	})
	return running.Wait
}

func TestASuccessorReadsItsPositionOnceItsPredecessorHasStopped(t *testing.T) {
	l := newLedger(t, "loaded")
	old := l.subscribe(client.Options{})
	l.write(old, "1")
	var stopped func()
	successor := l.subscribe(client.Options{Load: func(context.Context) ([]byte, uint64, error) {
		position := l.stored()
		if stopped == nil {
			l.write(old, "2")
			stopped = l.goOn(old)
		} else {
			stopped()
			position = l.stored()
		}
		return position, 0, nil
	}})
	l.write(successor, "3")
	check(t, l.repeated())
}

func TestASuccessorThatReadItsPositionTooEarlyIsStopped(t *testing.T) {
	l := newLedger(t, "overtaken")
	old := l.subscribe(client.Options{})
	l.write(old, "1")
	early := l.stored()
	l.write(old, "2")
	stopped := l.goOn(old)
	successor := l.subscribe(client.Options{Position: early})
	if _, err := successor.Next(t.Context()); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("its first batch came with %v", err)
	}
	stopped()

	successor = l.subscribe(client.Options{Position: l.stored()})
	l.write(successor, "3")
	check(t, l.repeated())
}

// The puller that saw the second consumer leave is gone, so the others tell the third how far the first came.
func TestAPositionFromAfterTheDisplacedConsumerIsNotOvertaken(t *testing.T) {
	l := newLedger(t, "not-overtaken")
	writeOnce := func(key string, dial ...grpc.DialOption) {
		batches := l.subscribe(client.Options{Position: l.stored()}, dial...)
		defer batches.Close()
		l.write(batches, key)
	}
	writeOnce("1")
	first, _, err := position.Decode(l.stored())
	check(t, err)
	writeOnce("2")
	writeOnce("3", grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		if turn, ok := reply.(*pullerv1.AwaitTurnResponse); ok {
			turn.Handed = &pullerv1.Handed{Ts: math.MaxUint64, Session: first.Session}
		}
		return err
	}))
	check(t, l.repeated())
}

func TestABatchEndsOnceASuccessorHasBegun(t *testing.T) {
	const name = "long-batch"
	newShell(t).ok(`for i in 1 2 3; do put long-batch/$i x; done; fairfeed subscription create long-batch --prefix long-batch/`)
	l := &ledger{t: t, name: name, applied: map[string]int{}}
	old := l.subscribe(client.Options{})
	for rows := 0; rows == 0; {
		batch, err := old.Next(t.Context())
		check(t, err)
		for c, err := range batch.Changes() {
			if rows++; rows == 1 {
				successor := l.subscribe(client.Options{})
				check(t, l.applyUntil(successor, "3"))
			} else if status.Code(err) != codes.Aborted {
				t.Errorf("after its successor's rows it got %q, and %v", c.Key, err)
			}
		}
	}
}

// The first try is kept, and sent again once the caller's repeat of it has succeeded.
func TestATryThatArrivesLateChangesNothing(t *testing.T) {
	const name = "late-try"
	newShell(t).ok(`fairfeed subscription create late-try --prefix late-try/ --start now`)
	var tries []func() error
	api := connect(t, grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if named, ok := request.(interface{ GetIfEpoch() uint64 }); ok {
			kept, reply := proto.Clone(named.(proto.Message)), proto.Clone(reply.(proto.Message))
			tries = append(tries, func() error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				return invoke(ctx, method, kept, reply, conn)
			})
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}))
	_, err := api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: name})
	check(t, err)
	_, err = api.ChangeSubscription(t.Context(), &fairfeedv1.ChangeSubscriptionRequest{Name: name, Parts: 2})
	check(t, err)
	_, err = api.DeleteSubscription(t.Context(), &fairfeedv1.DeleteSubscriptionRequest{Name: name})
	check(t, err)
	_, err = api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: name, Prefixes: [][]byte{[]byte("late-try/")}}})
	check(t, err)
	for i, try := range tries {
		if err := try(); status.Code(err) != codes.Aborted {
			t.Errorf("try %d of %d arrived late, and got %v", i, len(tries), err)
		}
	}
}

func TestAnOutdatedImportReplaysForAStoredPositionButNotForABatchs(t *testing.T) {
	l, api := newLedger(t, "replayed-on-import"), connect(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// readPast returns the first position after the changes up to a key's, and how many they were.
	readPast := func(from []byte, key string) (_ []byte, changes int) {
		stream, err := api.Subscribe(ctx, l.name, client.Options{Position: from})
		check(t, err)
		defer stream.Close()
		for commitTS := uint64(math.MaxUint64); ; {
			event, err := stream.Next(ctx)
			check(t, err)
			if event.Kind == client.Checkpoint && event.TS >= commitTS {
				return event.Position, changes
			}
			for c := range event.Changes() {
				if changes++; string(c.Key) == l.name+"/"+key {
					commitTS = c.CommitTS
				}
			}
		}
	}
	l.sh.ok(fmt.Sprintf(`put %s/1 x`, l.name))
	stored, _ := readPast(nil, "1")
	check(t, l.applyUntil(l.subscribe(client.Options{}), "1"))
	export, err := api.ExportSubscriptions(ctx, new(fairfeedv1.ExportSubscriptionsRequest))
	check(t, err)
	own := slices.DeleteFunc(export.Subscriptions, func(sub *fairfeedv1.ExportedSubscription) bool { return sub.Spec.Name != l.name })
	l.sh.ok(fmt.Sprintf(`fairfeed subscription seek %s --force --to %d; fairfeed subscription delete %[1]s --force`, l.name, own[0].StartTs))
	_, err = api.ImportSubscriptions(ctx, &fairfeedv1.Export{FormatVersion: export.FormatVersion, ClusterId: export.ClusterId, Subscriptions: own})
	check(t, err)

	l.write(l.subscribe(client.Options{Position: l.stored()}), "2")
	check(t, l.repeated())
	if _, changes := readPast(stored, "2"); changes < 2 {
		t.Error("the change that the seek replayed did not come again")
	}
}
