package test

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// A restore must not hand out a generation or a session that was used before it.
func TestNothingFromBeforeARestoreIsValidAfterIt(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "curl")
	testtool.Find(t, "jq")
	sh.prelude += `
		api=http://$FAIRFEED_SERVER/v1/subscriptions/restored
		# events reads as the consumer, up to the first watermark or error.
		events() { sed '/"watermark": *"[1-9]/q' < <(exec curl -sN "$api/events" -d "$1"); kill $! 2> /dev/null || true; }
		last_position() { jq -r '.result.checkpoint.position // empty' | tail -n 1; }
		ack() { curl -s -o /dev/null -w '%{http_code}' "$api/ack" -d "{\"position\":\"$1\"}"; }
		sub() { fairfeed subscription "$@" > /dev/null; }
		restore() { sub delete restored --force; sub import backup.json; }
	`
	sh.ok(`put restored/1 a; sub create restored --prefix restored/ --snapshot=no
		fairfeed subscription export | jq '.subscriptions |= map(select(.spec.name == "restored"))' > backup.json`)

	sh.equals(`sub seek restored --to now --force; old=$(events '{}' | last_position); test -n "$old"
		restore; sub seek restored --to now --snapshot --force
		ack "$(events "{\"position\":\"$old\"}" | last_position)" > /dev/null
		events '{}' | grep -c SNAPSHOT`, "1")

	sh.ok(`restore; old=$(events '{}' | last_position); test -n "$old"
		restore; new=$(events '{}' | last_position)
		test "$(ack "$old")" != 200; test "$(ack "$new")" = 200`)
}

// 30,000 rows at 20 a second take 25 minutes, and holds last two seconds.
func TestACrawlingSnapshotDoesNotPinHistory(t *testing.T) {
	sh := newLab(t, "store.history_retention_s=1", "pullers.flags=[--hold-ttl=2s]").shell(t)
	sh.fails(`fairfeed subscription create refused --prefix k --scan-rate 20`, "--hold-ttl")

	sh.ok(`fairfeed subscription create rolling --prefix k --scan-rate 20 --snapshot=rolling`)
	rolling := sh.start(`fairfeed consume rolling --ack > /dev/null`)
	sh.ok(`fairfeed subscription create crawl --prefix k; fairfeed subscription update crawl --scan-rate 20`)
	start := sh.describe("crawl").StartTS
	sh.start(`fairfeed consume crawl --ack > /dev/null`)
	rolling.until("collected past the snapshot", func() bool {
		var cluster struct {
			Safepoint uint64 `json:"gc_safepoint,string"`
		}
		sh.decode(`fairfeed cluster status --json`, &cluster)
		return cluster.Safepoint > start && sh.describe("crawl").State == "FAILED"
	})
	sh.prints(`fairfeed subscription describe crawl`, "no longer held")
}

func TestASnapshotThatIsSlowedPastItsHoldSaysSo(t *testing.T) {
	sh := newLab(t, "pullers.flags=[--hold-ttl=1h]").shell(t)
	sh.ok(`fairfeed subscription create crawl --prefix k`)
	for _, remedy := range []string{"update crawl --scan-rate 0", "seek crawl --to now --snapshot=rolling --force"} {
		sh.prints(`fairfeed subscription update crawl --scan-rate 1`, "will fail")
		sh.prints(`fairfeed subscription describe crawl`, "will fail")
		sh.equals(`fairfeed subscription ` + remedy + ` > /dev/null; fairfeed subscription describe crawl | sed -n '/will fail/p'`)
	}
}
