package consumers

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
)

const savedEpoch, lossTS, claimedEpoch = 10, 20, 30

// restoredAPI has one subscription, which shows each state in turn and stays in the last. Only a claim gives it a new epoch.
type restoredAPI struct {
	fairfeedv1.FairfeedClient
	states []fairfeedv1.Subscription_State
	epoch  uint64
}

func exportAt(epoch uint64) *fairfeedv1.Export {
	return &fairfeedv1.Export{Subscriptions: []*fairfeedv1.ExportedSubscription{{Spec: &fairfeedv1.SubscriptionSpec{Name: "s"}, Epoch: epoch}}}
}

func (a *restoredAPI) ExportSubscriptions(context.Context, *fairfeedv1.ExportSubscriptionsRequest, ...grpc.CallOption) (*fairfeedv1.Export, error) {
	return exportAt(a.epoch), nil
}

func (a *restoredAPI) DescribeSubscription(context.Context, *fairfeedv1.DescribeSubscriptionRequest, ...grpc.CallOption) (*fairfeedv1.Subscription, error) {
	state := a.states[0]
	if len(a.states) > 1 {
		a.states = a.states[1:]
	}
	return &fairfeedv1.Subscription{State: state}, nil
}

func (a *restoredAPI) ClaimSubscriptions(context.Context, *fairfeedv1.ClaimSubscriptionsRequest, ...grpc.CallOption) (*fairfeedv1.ListSubscriptionsResponse, error) {
	a.states, a.epoch = []fairfeedv1.Subscription_State{fairfeedv1.Subscription_FAILED}, claimedEpoch
	return new(fairfeedv1.ListSubscriptionsResponse), nil
}

func recoverThrough(t *testing.T, states ...fairfeedv1.Subscription_State) (epoch uint64, err error) {
	api, state := &restoredAPI{states: states, epoch: savedEpoch}, &saved{export: exportAt(savedEpoch)}
	fleet := &Fleet{Config: Config{HoldsLapse: true, LedgerKept: func() bool { return true }}, admin: []fairfeedv1.FairfeedClient{api}, played: map[string]int{}}
	s := &subscription{fleet: fleet, name: "s", random: chance.New(1, "s"), lastSaved: state}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = s.awaitNewEpoch(ctx, state, false, lossTS)
	})
	return api.epoch, err
}

func TestTheOperatorClaimsASubscriptionThatFailsBeforeItIsHeld(t *testing.T) {
	if epoch, err := recoverThrough(t, fairfeedv1.Subscription_FAILED, fairfeedv1.Subscription_HELD); err != nil || epoch != claimedEpoch {
		t.Errorf("it ended in epoch %d, with error %v", epoch, err)
	}
}

func TestAFailedSubscriptionThatIsNeverHeldFailsTheRun(t *testing.T) {
	if _, err := recoverThrough(t, fairfeedv1.Subscription_FAILED); err == nil || !strings.Contains(err.Error(), "no new epoch after 1m0s") {
		t.Errorf("it ended with error %v", err)
	}
}
