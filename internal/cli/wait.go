package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

const (
	pollInterval = 250 * time.Millisecond
	// noteInterval spaces repeated lines where they cannot be redrawn.
	noteInterval = 5 * time.Second
	barWidth     = 20
)

// waitUntilRunning reports on standard error until the snapshot has been read. It outlasts a puller's restart.
func (s *session) waitUntilRunning(name string) (*fairfeedv1.Subscription, error) {
	line := &statusLine{cmd: s.cmd, redraw: isTerminal(s.cmd.ErrOrStderr())}
	defer line.erase()
	for {
		sub, err := s.describe(name)
		switch code := status.Code(err); {
		case s.cmd.Context().Err() != nil:
			return nil, fmt.Errorf("stopped waiting; subscription %s still exists", name)
		case code == codes.Unavailable || code == codes.DeadlineExceeded:
			line.note("Waiting for a puller to answer.")
		case err != nil:
			return nil, err
		case sub.GetState() == fairfeedv1.Subscription_RUNNING:
			return call(s, s.api.DescribeSubscription, &fairfeedv1.DescribeSubscriptionRequest{Name: name})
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
	case sub.GetOverCapacity() != "":
		return "The cluster is " + notation.Message(sub.GetOverCapacity()) + "."
	case sub.GetScan().GetPacing() != nil:
		return fmt.Sprintf("The scan is paced. See why with: fairfeed subscription describe %s", name)
	}
	return ""
}

func progressBar(scan *fairfeedv1.ScanStatus) string {
	filled := int(barWidth * scan.GetShareDone())
	return "[" + strings.Repeat("#", filled) + strings.Repeat("-", barWidth-filled) + "] " + scanProgress(scan)
}

func scanProgress(scan *fairfeedv1.ScanStatus) string {
	text := fmt.Sprintf("%d%%, %s", int(100*scan.GetShareDone()), amount(scan.GetRows(), scan.GetBytes()))
	if scan.GetRowsEstimate() > 0 {
		text += " of about " + amount(scan.GetRowsEstimate(), scan.GetBytesEstimate())
	}
	if left := scan.GetSecondsLeftEstimate(); left > 0 {
		text += ", " + notation.Seconds(left) + " left"
	}
	return text
}

// amount leaves out bytes that are unknown.
func amount(rows, bytes uint64) string {
	if bytes == 0 {
		return count(rows) + " rows"
	}
	return fmt.Sprintf("%s rows (%s)", count(rows), humanize.IBytes(bytes))
}

func count(n uint64) string { return humanize.Comma(int64(n)) }

// statusLine is redrawn in place on a terminal, and repeated now and then in a log.
type statusLine struct {
	cmd      *cobra.Command
	redraw   bool
	lastNote string
	lastDraw time.Time
}

// note prints text, unless it is empty or was the last note.
func (l *statusLine) note(text string) {
	if text != "" && text != l.lastNote {
		l.erase()
		l.cmd.PrintErrln(text)
	}
	l.lastNote = text
}

func (l *statusLine) progress(text string) {
	if l.redraw {
		l.erase()
		l.cmd.PrintErr(text)
	} else if time.Since(l.lastDraw) >= noteInterval {
		l.lastDraw = time.Now()
		l.cmd.PrintErrln(text)
	}
}

func (l *statusLine) erase() {
	if l.redraw {
		l.cmd.PrintErr("\r\x1b[K")
	}
}
