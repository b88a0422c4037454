package sinks

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The store keeps no history for an idle sink's last marker.
func TestVerifyReadsIdleFilesAsOfWhatIsAcknowledged(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	r.put("k", "1")
	r.run("subscription", "create", "idle", "--prefix", "k", "--sink", directory{r.fileDir}.uri("idle", "flush-interval=200ms&idle-interval=1h"))
	r.awaitDelivery("idle")
	later := r.now()
	r.awaitDelivery("idle")
	var outcome fairfeedv1.Verification
	printed := r.run("subscription", "verify", "idle", "--json", patiently)
	if check(protojson.Unmarshal([]byte(printed[strings.Index(printed, "{"):]), &outcome)); outcome.Watermark < later {
		t.Errorf("it has read the store as of %d, though %d is acknowledged", outcome.Watermark, later)
	}
}

func TestVerifyNamesTheOnlyRunnerWhenThatFreezes(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[--sinks=none]", "writes=[]", "subscriptions=[]"})
	db, host := needPostgres(r), r.addHost("--sinks=only")
	r.put("k", "1")
	r.run("subscription", "create", "orders", "--prefix", "k", "--sink", db.uri("orders", ""))
	r.awaitDelivery("orders")
	conn := must(db.Connect(r.Context()))
	defer conn.Close(r.Context())
	must(conn.Exec(r.Context(), "BEGIN; LOCK TABLE orders"))
	ended := make(chan string, 1)
	go func() { ended <- fmt.Sprint(r.try("subscription", "verify", "orders", patiently)) }()
	r.await("the comparison has begun", func() bool {
		return must(conn.Exec(r.Context(), "SELECT pg_stat_clear_snapshot(); SELECT FROM pg_stat_activity WHERE application_name LIKE 'fairfeed verify%'")).RowsAffected() > 0
	})
	check(syscall.Kill(host.pid, syscall.SIGSTOP))
	if printed := <-ended; !strings.Contains(printed, host.address+" could not finish") {
		t.Errorf("it says: %s", printed)
	}
}

func TestVerifyFindsAndMendsAKeyInJSON(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	db := needPostgres(r)
	r.put("[1]", "1")
	r.run("subscription", "create", "orders", "--prefix", "[", "--sink", db.uri("orders", "key-format=json"))
	r.awaitDelivery("orders")
	db.exec("BEGIN; SET LOCAL session_replication_role = replica; UPDATE orders SET key = '[2]'; COMMIT")
	r.fails("changed", "subscription", "verify", "orders", patiently)
	r.run("subscription", "verify", "orders", "--repair", patiently)
}
