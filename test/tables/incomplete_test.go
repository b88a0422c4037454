package tables

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestASubscriptionThatLacksATableIsIncompleteEverywhere(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	testtool.Find(t, "mysqld")
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", t.TempDir())).addFront(t)
	n := narrowed{f.createDatabase(t, "lake"), f.lab}
	n.commit("CREATE TABLE users (id INT PRIMARY KEY, ssn TEXT); INSERT INTO users VALUES (1, 'SECRET')")
	const (
		eventually = `eventually() { until "${@:2}" | grep -E "$1"; do sleep 0.2; done; }; `
		metrics    = ` curl -sS http://$FAIRFEED_SERVER/metrics; `
	)
	n.expect(`create --columns 'lake.users: id' --sink 'file:lake?` + quick + `' --wait; sub verify
		fairfeed subscription create unread --table 'lake.*' --columns 'lake.users: id' --start now`)

	n.commit("CREATE TABLE notes (id INT PRIMARY KEY); INSERT INTO notes VALUES (1)")
	n.expect(`sub verify || echo "exit $?"`, "is incomplete", "lake.notes", "--add-table 'lake.notes'", "exit 1")
	n.expect(eventually + `eventually '^lake +incomplete .*lake.notes' fairfeed subscription list`)
	n.expect(`fairfeed subscription describe unread`, "State:", " incomplete\n", "Lacks:", "lake.notes", "Remedy:", "--add-table 'lake.notes'")
	n.expect(eventually+`eventually 'subscription_incomplete.subscription="unread". 1'`+metrics+metrics, `subscription_state{state="running",subscription="unread"} 1`)
	n.expect(`curl -sS "http://$FAIRFEED_SERVER/?subscription=unread"`, ">incomplete", "What its copy lacks", "lake.notes")
	n.expect(eventually + `eventually '<li class="name">lake.notes<li class="name">lake.users' curl -sS "http://$FAIRFEED_SERVER/?subscription=unread"
		eventually ' lake.users ' fairfeed subscription shards lake`)
	if sub := must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "unread"})); sub.State != fairfeedv1.Subscription_RUNNING {
		t.Errorf("a program that waits for RUNNING is told %s", sub.State)
	}

	n.expect(eventually+`sub change --add-table lake.notes; eventually 'State: +running' sub describe; sub verify`, "2 rows in the store")
	n.expect(eventually + `fairfeed subscription change unread --remove-table lake.notes --force
		eventually 'subscription_incomplete.subscription="unread". 0'` + metrics)
	n.expect(`sub change --force --where 'lake.notes: id > 1'`, "Left out:", `lake.notes: the rows that do not meet "id > 1"`, "already written keep these values")
}
