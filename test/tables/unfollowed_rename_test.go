package tables

import (
	"errors"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestARenameInAnUnfollowedDatabaseStopsNoStream(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE b (id INT PRIMARY KEY, n INT); CREATE DATABASE other; CREATE TABLE other.b LIKE b")
	s.landed()
	f.expect(t, "fairfeed subscription create s --table 'shop.*' --where '*.b: n > 0' --where '*.*: TRUE'")
	s.run("RENAME TABLE other.b TO other.d")
	ts := s.landed()
	f.expect(t, "fairfeed consume s --ack --until now || true")
	var stop error
	await(t, "the stream has stopped or passed the rename", func() bool {
		sub := must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "s"}))
		if sub.State == fairfeedv1.Subscription_FAILED {
			stop = errors.New(sub.StateReason)
		}
		return stop != nil || sub.CheckpointTs >= ts
	})
	testtool.KnownIssue(t, "unfollowed-rename-stops-stream", stop)
}
