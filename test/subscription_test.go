package test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func TestCommandsShowTablesAndJSON(t *testing.T) {
	sh := newShell(t)
	sh.prints(`fairfeed subscription create shown --range 'shown/\x1b[2J..shown0' --scan-rate 500`, "pending", "fairfeed consume shown")
	sh.ok(`fairfeed changefeed add shown --span hex:73686f776e2f1b5b324a..shown0 --scan-rate 500`)
	sh.prints(`fairfeed subscription list`, "NAME", "SENT LAG", "shown")
	sh.prints(`fairfeed subscription describe shown`, `shown/\x1b[2J..shown0`, "Start:", "at most 500 rows/s")
	sh.prints(`fairfeed subscription describe shown --json | tr -d " "`, `"generation":"1"`)
	sh.prints(`fairfeed subscription shards shown --slowest 1`, "WAITING FOR")
	sh.prints(`fairfeed subscription update shown --scan-rate 0`, "no limit")
	sh.prints(`fairfeed subscription update shown --priority high`, "Priority:", "high")
	sh.prints(`fairfeed subscription describe shown --json`, `"priority": "HIGH"`)
	sh.prints(`fairfeed __complete consume show`, "shown\n")
	sh.prints(`fairfeed cluster status --nodes`, demo.server, "recovery", "REGISTRATIONS")
	sh.prints(`FAIRFEED_SCAN_CAP=5 fairfeed cluster set --json; fairfeed cluster set --scan-cap 0`, `"scan_cap": 5`)
	if sub := sh.describe("shown"); sub.State != "PENDING" || sub.Generation != 1 || sub.StartTS == 0 {
		t.Errorf("the JSON holds %+v", sub)
	}

	sh.fails(`fairfeed subscription delete shown`, "not confirmed")
	sh.fails(`echo n | fairfeed subscription delete shown`, "not confirmed")
	sh.prints(`echo y | fairfeed subscription rm shown`, "Deleted")
	sh.fails(`fairfeed subscription describe shown`, "fairfeed subscription list")
}

func TestPullersReportTheirLag(t *testing.T) {
	newShell(t).ok(`until fairfeed cluster status --json > status && ! grep '"resolved_ts": "0"' status; do sleep 0.5; done`)
}

func TestExampleFileCreatesASubscription(t *testing.T) {
	newShell(t).prints(`fairfeed subscription create --file "$REPOSITORY/examples/orders.yaml"
		fairfeed subscription describe large-orders`, "larkspur.returns", "!note", "quantity > 10", "at most 50000 rows/s")
}

func TestBadInputNamesItsCauseAndChangesNothing(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create bad-taken --prefix bad/`)
	sh.ok(`fairfeed subscription export | sed 's/"cluster_id": "[0-9]*"/"cluster_id": "7"/; s/bad-taken/bad-foreign/' > foreign.json`)
	const settings = `fairfeed subscription describe bad-taken | grep -E '^(Prefixes|Ranges|Previous|Created|Start|Scan rate)'`
	before := sh.ok(settings)
	for command, cause := range map[string]string{
		"create bad-1 --range a..a":                            "empty",
		"create bad-2 --range b..a":                            "inverted",
		"create bad-3":                                         "no keys",
		"create bad-4 --prefix a --start 2200-01-01T00:00:00Z": "in the future",
		"create bad-5 --prefix a --start 2001-01-01T00:00:00Z": "before the GC safepoint",
		"create 'bad-6 and more' --prefix a":                   "the name",
		"create bad-taken --prefix other/":                     "in use with other settings",
		"create bad-taken --prefix bad/ --previous-values":     "in use with other settings",
		"seek bad-taken --force --to 2200-01-01T00:00:00Z":     "in the future",
		"seek bad-taken --force --to 2001-01-01T00:00:00Z":     "before the GC safepoint",
		"seek bad-taken --to now":                              "not confirmed",
		"import foreign.json":                                  "cluster id 7",
		"import <(head -c 90 foreign.json)":                    "not an export",
		"export foreign.json":                                  "never replaces a file",
		"list --timeout 1s --server " + unansweredAddress(t):   "check that `fairfeed serve` runs",
	} {
		sh.fails("fairfeed subscription "+command, cause)
	}
	sh.equals(`fairfeed subscription list | grep -o '^bad-[^ ]*'`, "bad-taken")
	sh.equals(settings, strings.TrimSpace(before))
}

func TestServeNamesAnUnreachableStore(t *testing.T) {
	pd := unansweredAddress(t)
	newShell(t).fails(`fairfeed serve --listen 127.0.0.1:0 --data-dir data --connect-timeout 1s --pd `+pd, "cannot reach the store's placement server at "+pd)
}

func TestServeRefusesAnotherStoresSubscriptions(t *testing.T) {
	sh := newShell(t)
	other, err := startLab(demo.bin, "--set=seed=2", "--set=pullers.count=1", "--set=timeline=[]", "--set=writes=[]")
	if err != nil {
		t.Fatal(err)
	}
	defer other.stop()
	sh.fails(`fairfeed serve --listen 127.0.0.1:0 --data-dir data --pd `+other.pd+` --etcd `+demo.pd, "cluster id")
	sh.equals(`fairfeed cluster status --json | grep -c '"draining"'`, "3")
}

func TestWaitAsksForAConsumerAndEndsWithTheSnapshot(t *testing.T) {
	sh := newShell(t)
	create := sh.start(`fairfeed subscription create awaited --prefix awaited/ --wait`)
	create.await("fairfeed consume awaited --ack")
	sh.start(`fairfeed consume awaited --ack`)
	create.succeeds()
	create.await("awaited is running")
}

func TestImportRestoresTheAcknowledgedPosition(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create saved --prefix saved/; put saved/1 read`)
	sh.equals(`fairfeed consume saved --ack --until now | cut -f3-`, "reassigned\tsaved/\tsaved0", "clear\tsaved/\tsaved0", "put\tsaved/1\tread")
	acknowledged := sh.describe("saved")
	sh.ok(`put saved/2 unread; fairfeed subscription export all.json; fairfeed subscription delete saved --force`)

	// Other tests share the cluster, so restore only this one's subscription.
	var export struct {
		FormatVersion json.RawMessage   `json:"format_version"`
		ClusterID     json.RawMessage   `json:"cluster_id"`
		Subscriptions []json.RawMessage `json:"subscriptions"`
	}
	sh.decode(`cat all.json`, &export)
	export.Subscriptions = slices.DeleteFunc(export.Subscriptions, func(sub json.RawMessage) bool {
		return !strings.Contains(string(sub), `"saved"`)
	})
	own, err := json.Marshal(export)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		sh.prints(`printf '\xef\xbb\xbf%s\r\n' '`+string(own)+`' | fairfeed subscription import -`, "saved")
	}
	if restored := sh.describe("saved"); restored.CheckpointTS != acknowledged.CheckpointTS {
		t.Errorf("restored %+v, want %+v", restored, acknowledged)
	}
	sh.equals(`fairfeed consume saved --until now | cut -f4-`, "saved/2\tunread")
}

// subscription is part of the JSON contract, in which 64-bit numbers are strings.
type subscription struct {
	State        string `json:"state"`
	Generation   uint64 `json:"generation,string"`
	StartTS      uint64 `json:"start_ts,string"`
	CheckpointTS uint64 `json:"checkpoint_ts,string"`
	NowTS        uint64 `json:"now_ts,string"`
}

func (s shell) describe(name string) (sub subscription) {
	s.t.Helper()
	s.decode("fairfeed subscription describe --json "+name, &sub)
	return sub
}

// awaitAcknowledgement waits until name has acknowledged everything committed before the call.
func (s shell) awaitAcknowledgement(name string, consumer *job) {
	s.t.Helper()
	now := s.describe(name).NowTS
	consumer.until("acknowledged", func() bool { return s.describe(name).CheckpointTS >= now })
}

func (s shell) decode(script string, into any) {
	s.t.Helper()
	if err := json.Unmarshal([]byte(s.ok(script)), into); err != nil {
		s.t.Fatalf("%s: %v", script, err)
	}
}
