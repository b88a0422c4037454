package cli

import (
	"cmp"
	"context"
	"errors"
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

func newVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify NAME",
		Short: "Compare a sink's copy with TiKV",
		Long: "Compare a sink's copy with TiKV.\n\n" +
			"Both are read as of the copy's watermark, while changes go on. The exit status is 1 if any row differs, or the subscription is incomplete.",
		Example: "  fairfeed subscription verify shop\n  fairfeed subscription verify shop --repair",
	}
	repair := cmd.Flags().Bool("repair", false, "delete the extra rows, send the missing and changed ones again, and compare once more")
	return remote(cmd, func(in *invocation, args []string) error {
		outcome, err := in.verify(&fairfeedv1.VerifySubscriptionRequest{Name: args[0], Repair: *repair})
		if err == nil {
			err = in.show(outcome, func(p page) { p.verification(outcome) })
		}
		switch {
		case err != nil || outcome.Equal:
			return err
		case isOnlyIncomplete(outcome):
			return errors.New("the copy is incomplete")
		case *repair || outcome.MoreDifferences:
			return fmt.Errorf("the copy differs from the store; `fairfeed subscription seek %s --to now --snapshot=rolling` sends every row again", args[0])
		}
		return errors.New("the copy differs from the store; --repair fixes those rows")
	})
}

// verify gives each report of progress the --timeout.
func (in *invocation) verify(request *fairfeedv1.VerifySubscriptionRequest) (report *fairfeedv1.Verification, _ error) {
	ctx, cancel := context.WithCancelCause(in.cmd.Context())
	defer cancel(nil)
	silence := time.AfterFunc(in.timeout, func() { cancel(status.Errorf(codes.DeadlineExceeded, "no word within %s", in.timeout)) })
	defer silence.Stop()
	line := &statusLine{cmd: in.cmd, redraw: isTerminal(in.cmd.ErrOrStderr()), lastDraw: time.Now()}
	defer line.erase()
	reports, err := in.api.VerifySubscription(ctx, request)
	for err == nil {
		if report, err = reports.Recv(); report.GetDone() {
			return report, nil
		}
		if silence.Reset(in.timeout); err == nil {
			line.progress(fmt.Sprintf("%s: %s", notation.Message(report.Activity), rowCounts(report)))
		}
	}
	return nil, cmp.Or(context.Cause(ctx), err)
}

func rowCounts(v *fairfeedv1.Verification) string {
	return fmt.Sprintf("%s rows in the store, %s in the copy", humanize.Comma(int64(v.StoreRows)), humanize.Comma(int64(v.CopyRows)))
}

func (p page) verification(v *fairfeedv1.Verification) {
	list := func(prefix string, differences []*fairfeedv1.Difference) {
		for _, d := range differences {
			cells := []any{prefix + strings.ToLower(d.Kind.String())}
			if d.Table != "" {
				cells = append(cells, d.Database+"."+d.Table)
			}
			p.row(append(cells, cmp.Or(d.Row, notation.Key(d.Key)))...)
		}
	}
	list("was ", v.Repaired)
	list("", v.Differences)
	verdict := "equals the store"
	switch {
	case v.MoreDifferences:
		verdict = "differs from the store in these rows and more"
	case isOnlyIncomplete(v):
		verdict = "is incomplete, though no row of it differs"
	case !v.Equal:
		verdict = "differs from the store in these rows"
	}
	p.linef("As of %s the copy %s: %s.", notation.Timestamp(v.Watermark), verdict, rowCounts(v))
	for _, unchecked := range v.Unchecked {
		p.linef("Not checked: %s.", notation.Message(unchecked))
	}
	p.lacks(v.Lacks, v.LackCount)
}

func isOnlyIncomplete(v *fairfeedv1.Verification) bool {
	return v.LackCount > 0 && len(v.Differences) == 0 && !v.MoreDifferences
}
