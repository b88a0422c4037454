package cli

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

const pollInterval = 250 * time.Millisecond

// waitUntilRunning reports on standard error until the snapshot has been read. It outlasts a puller's restart.
func (in *invocation) waitUntilRunning(name string) (*fairfeedv1.Subscription, error) {
	line := &statusLine{cmd: in.cmd, redraw: isTerminal(in.cmd.ErrOrStderr())}
	defer line.erase()
	for {
		sub, err := in.describe(name)
		switch code := status.Code(err); {
		case in.cmd.Context().Err() != nil:
			return nil, fmt.Errorf("stopped waiting; subscription %s still exists", name)
		case code == codes.Unavailable || code == codes.DeadlineExceeded:
			line.note("Waiting for a puller to answer.")
		case err != nil:
			return nil, err
		case sub.GetState() == fairfeedv1.Subscription_RUNNING && !sub.GetAwaitsImport():
			return call(in, in.api.DescribeSubscription, &fairfeedv1.DescribeSubscriptionRequest{Name: name})
		case sub.GetState() == fairfeedv1.Subscription_HELD:
			return nil, fmt.Errorf("subscription %s is held: %s", name, sub.GetStateReason())
		case sub.GetState() == fairfeedv1.Subscription_FAILED:
			return nil, fmt.Errorf("subscription %s failed: %s", name, sub.GetStateReason())
		default:
			line.note(obstacle(sub))
			line.progress(progressBar(sub.GetScan()))
		}
		time.Sleep(pollInterval)
	}
}

// obstacle says what slows or stops a scan, if anything does.
func obstacle(sub *fairfeedv1.Subscription) string {
	switch name := sub.GetSpec().GetName(); {
	case sub.GetSpec().GetSink() != "" && sub.GetState() == fairfeedv1.Subscription_PENDING:
		return sinkObstacle(sub)
	case sub.GetState() == fairfeedv1.Subscription_PENDING:
		return fmt.Sprintf("The scan advances only while a consumer reads it. Start one, such as: fairfeed consume %s --ack", name)
	case sub.GetState() == fairfeedv1.Subscription_PAUSED:
		return fmt.Sprintf("The subscription is paused. Resume it with: fairfeed subscription resume %s", name)
	case sub.GetAwaitsImport():
		return fmt.Sprintf("Waiting for the rows of an import or a restore. See which with: fairfeed subscription describe %s", name)
	case sub.GetOverCapacity() != "":
		return "The cluster is " + notation.Message(sub.GetOverCapacity()) + "."
	case sub.GetScan().GetPacing() != nil:
		return fmt.Sprintf("The scan is paced. See why with: fairfeed subscription describe %s", name)
	}
	return ""
}
