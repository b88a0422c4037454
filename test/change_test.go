package test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
)

func TestChangeKeepsThePositionAndScansOnlyWhatIsAdded(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put grow/a/1 a; put grow/b/1 b; put grow/c/1 c
		fairfeed subscription create grow --prefix grow/a/ --prefix grow/b/
		fairfeed consume grow --ack --until now; put grow/a/2 unread`)
	sh.fails(`fairfeed subscription change grow --remove-prefix grow/b/`, "not confirmed")
	sh.prints(`fairfeed subscription change grow --add-prefix grow/c/ --remove-prefix grow/b/ --force`, "grow/a/  grow/c/")
	const read = `fairfeed consume grow --ack --until now | cut -f3- | grep -v opened | sort -u`
	sh.equals(read, "clear\tgrow/b/\tgrow/b0", "clear\tgrow/c/\tgrow/c0", "put\tgrow/a/2\tunread", "snapshot\tgrow/c/1\tc")

	rescan := fmt.Sprintf(`{"rescan": {"prefixes": [%q]}}`, base64.StdEncoding.EncodeToString([]byte("grow/c/")))
	answer, err := http.Post("http://"+demo.server+"/v1/subscriptions/grow/change", "application/json", strings.NewReader(rescan))
	check(t, err)
	answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		t.Fatalf("a rescan over HTTP was answered %s", answer.Status)
	}
	// A peek acknowledges nothing, and still gets through.
	sh.equals(strings.Replace(read, "--ack", "--gateway", 1), "clear\tgrow/c/\tgrow/c0", "snapshot\tgrow/c/1\tc")
	sh.fails(`fairfeed subscription create grow --prefix grow/a/ --prefix grow/b/`, "differs in ranges")
	sh.ok(`fairfeed subscription create grow --prefix grow/a/ --prefix grow/c/`)
}

func TestAChangeSaysWhatTheCopyLosesBeforeItAsks(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create losing --table larkspur.orders --table larkspur.returns --columns '!note'`)
	sh.fails(`fairfeed subscription change losing --remove-table larkspur.returns`, "The copy drops larkspur.returns")
	sh.fails(`fairfeed subscription change losing --rescan-table larkspur.orders`, "The copy reloads larkspur.orders")
	sh.prints(`! fairfeed subscription change losing --remove-table larkspur.returns --columns '' 2>&1`, "Newly sent", "The copy drops larkspur.returns")
}

func TestOpenStreamsFollowAChange(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put open/a/1 a; put open/b/1 b; fairfeed subscription create open --prefix open/a/`)
	streams := []*job{sh.start(`exec fairfeed consume open --ack`), sh.start(`exec fairfeed consume open --gateway`)}
	for _, stream := range streams {
		stream.await("snapshot\topen/a/1")
	}
	sh.ok(`fairfeed subscription change open --add-prefix open/b/ --remove-prefix open/a/ --force`)
	for _, stream := range streams {
		stream.await("clear\topen/a/")
		stream.await("snapshot\topen/b/1")
	}
}

func TestAnAddWithNoScanWaitsUntilEveryPullerHasHeardOfIt(t *testing.T) {
	l := newLab(t)
	sh := l.shell(t)
	other := sh.start("exec fairfeed serve --listen 127.0.0.1:0 --data-dir data --pd " + l.pd)
	other.await("msg=serving")
	sh.ok(`put late/b/0 unwanted; fairfeed subscription create late --prefix late/a/ --snapshot=no`)
	stream := sh.start(`exec fairfeed consume late --ack`)

	other.Pause()
	const add = `fairfeed subscription change late --add-prefix late/b/ --changes-only`
	sh.fails(add, "has not answered")
	other.Resume()
	sh.ok(add + `; put late/b/1 wanted`)
	stream.await("put\tlate/b/1")
	if strings.Contains(stream.stdout.String(), "unwanted") {
		t.Errorf("the keys were scanned: %s", stream)
	}
}

func TestAPartThatComesBackDropsTheKeysRemovedMeanwhile(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create revived --prefix revived/a/ --prefix revived/b/ --parts 2
		for change in '--parts 1' '--remove-prefix revived/b/' '--parts 2'; do
			fairfeed consume revived --part 0 --ack --until now
			fairfeed subscription change revived $change --force
		done`)
	sh.equals(`fairfeed consume revived --part 1 --ack --until now | cut -f3- | grep reassigned`, "reassigned\trevived/a/\trevived/a0\t1/2")
}

// With --num, rows wait for a checkpoint, and the demo's keys change all the time.
func TestConsumeWithNumPrintsNoRowAfterItsClear(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create counted --prefix counted/ --prefix k --snapshot=no`)
	consumer := sh.start(`exec fairfeed consume counted --ack -n 100000000 >out.txt`)
	sh.ok(`until grep -q put out.txt; do sleep 0.1; done
		fairfeed subscription change counted --remove-prefix k --force; put counted/last x`)
	consumer.until("printed the last row", func() bool { return sh.ok(`grep counted/last out.txt || true`) != "" })
	sh.equals(`sed -n '/\tclear\t/,$p' out.txt | cut -f3,4 | grep -v opened | uniq`, "clear\tk", "put\tcounted/last")
}

func TestPartsOfOneShardShareItsRowsAndNewIDs(t *testing.T) {
	sh := newShell(t)
	sh.ok(`for i in 10 11 12 13 14 15 16 17; do put product/$i old; done
		fairfeed subscription create product --prefix product/ --parts 4
		for i in 20 21 22 23 24 25 26 27; do put product/$i new; done`)
	sh.equals(`for part in 0 1 2 3; do fairfeed consume product --part $part --until now | cut -f5 | sort | uniq -c; done | tr -s ' ' | sort | uniq -c | xargs -L1`,
		"4 2 new", "4 2 old")
}

func TestReplicaStaysExactWhileItsKeysChange(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create changing --range k0000..k0040`)
	for round, step := range []struct{ change, keys string }{
		{"--add-range k7960..k8000", "--range k0000..k0040 --range k7960..k8000"},
		{"--remove-range k0000..k0020 --rescan-range k7970..k7980", "--range k0020..k0040 --range k7960..k8000"},
	} {
		run := func() *job {
			return sh.start(`exec replica -server "$FAIRFEED_SERVER" -subscription changing -file replica.db`)
		}
		replica := run()
		replica.until("began", func() bool { return sh.describe("changing").Generation == 2 })
		sh.awaitAcknowledgement("changing", replica)
		sh.ok(`fairfeed subscription change changing --force ` + step.change)
		replica.Kill()

		replica = run()
		replica.until("finished its scan", func() bool { return sh.describe("changing").State == "RUNNING" })
		sh.awaitAcknowledgement("changing", replica)
		replica.Kill()
		rows, watermark := readReplica(t, filepath.Join(sh.dir, "replica.db"))
		sh.equals(storeRows(fmt.Sprint("changing-truth-", round), watermark, step.keys), rows...)
	}
}
