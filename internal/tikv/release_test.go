package tikv

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestReleasesThatCanCrashAreRefused(t *testing.T) {
	store := &Store{config: Config{AllowedReleases: []string{"v8.5.4"}}}
	for release, refused := range map[string]bool{
		"": true, "unknown": true, "7.5.7": true, "8.4.0": true, "8.5.0-alpha": true, "8.5.3": true, "8.5.5": true,
		"9.0.0-alpha": true, "9.0.0-beta.1": true,
		"8.5.4": false, "8.5.6": false, "v8.5.8": false, "8.5.10": false, "9.0.0-beta.2": false, "9.0.0": false, "10.1.0": false,
	} {
		err := store.CheckReleases(Node{ID: 1, Release: AdvisedRelease}, Node{ID: 2, Release: release})
		if (err != nil) != refused {
			t.Errorf("%q: got %v", release, err)
		}
		if refused && (status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "node 2") ||
			!strings.Contains(err.Error(), "Install TiKV 8.5.8")) {
			t.Errorf("%q: the refusal is %v", release, err)
		}
	}
}

func TestADowngradedNodeIsNotFollowedUntilItIsUpgraded(t *testing.T) {
	fake := &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) (err error) {
		for ; err == nil; time.Sleep(10 * time.Millisecond) {
			err = stream.Send(&cdcpb.ChangeDataEvent{ResolvedTs: new(cdcpb.ResolvedTs)})
		}
		return err
	}}
	store := connect(t, fake)
	open, err := store.OpenStream(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	fake.release.Store(new("8.5.3"))
	for err = open.Send(Request{Route: wholeRoute}); err == nil; {
		_, err = open.Recv()
	}
	_, fresh := store.OpenStream(t.Context(), 1)
	long := someHistory
	long.Long = true
	for what, err := range map[string]error{
		"an open feed": err, "a new feed": fresh,
		"history": store.History(t.Context(), someHistory, nil), "long history": store.History(t.Context(), long, nil),
	} {
		if _, refused := errors.AsType[*ReleaseError](err); !refused {
			t.Errorf("%s got %v", what, err)
		}
	}
	fake.release.Store(nil)
	if _, err := store.OpenStream(t.Context(), 1); err != nil {
		t.Errorf("after the upgrade: %v", err)
	}
}
