package position

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// WaitingForTurn is what a heartbeat says after a takeover.
const WaitingForTurn = "the previous consumer to stop"

// Displaced is the error for a reader whose session is over.
func Displaced(reader *pullerv1.Reader) error {
	return status.Errorf(codes.Aborted,
		"another consumer has taken over part %d of subscription %q, or a seek, an import or a change of its parts has ended this session",
		reader.Part, reader.Name)
}

// changed is the error for a reader that does not know its subscription's last change in place.
var changed = status.New(codes.FailedPrecondition, "the subscription's keys have changed; subscribe again from the last position")

// Changed returns the error that ends a stream's legs after a change in place.
func Changed() error { return changed.Err() }

// IsChanged reports whether err is that of Changed, which a new plan cures.
func IsChanged(err error) bool { return errors.Is(err, changed.Err()) }

// UnderPlan returns send, with what the plan says of changes in place: it follows
// Opened with the plan's preface, and fails with Changed when a new plan is due.
func UnderPlan(plan *pullerv1.Plan, send func(*fairfeedv1.SubscribeResponse) error) func(*fairfeedv1.SubscribeResponse) error {
	return func(event *fairfeedv1.SubscribeResponse) error {
		var preface []*fairfeedv1.SubscribeResponse
		if opened := event.GetOpened(); opened != nil {
			opened.Edition, preface = plan.Reader.Edition, plan.Preface
		}
		replan := plan.ReplanTs != 0 && event.GetCheckpoint().GetResumeTs() >= plan.ReplanTs
		err := send(event)
		for i := 0; i < len(preface) && err == nil; i++ {
			err = send(preface[i])
		}
		if err == nil && replan {
			return Changed()
		}
		return err
	}
}
