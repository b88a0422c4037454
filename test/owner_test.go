package test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
)

func TestASubscriptionMovesBetweenRunningClustersAndBack(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir first`)
	_, address := startServer(sh, `$serve --listen `+proc.NewAddress()+` --data-dir second --etcd `+newEtcdMember().start(t).address)
	const read = `fairfeed consume orders --ack --until now | cut -f3- | grep -v opened`
	second := "FAIRFEED_SERVER=" + address + " "
	sh.ok(`put a/1 v; fairfeed subscription create orders --prefix a/`)
	sh.equals(read, "reassigned\ta/\ta0", "clear\ta/\ta0", "snapshot\ta/1\tv")
	sh.ok(`fairfeed subscription export orders.json`)
	sh.fails(second+`fairfeed subscription create orders --prefix b/`, "give --claim")
	sh.fails(second+`fairfeed subscription import orders.json`, "give --claim")

	consumer := sh.start(`exec fairfeed consume orders --ack --watermarks`)
	consumer.await("watermark")
	sh.ok(second + `fairfeed subscription import orders.json --claim`)
	sh.ok(`put a/2 v`) // The first cluster serves until it hears of the claim, and the second waits for that.
	sh.equals(second+read, "put\ta/2\tv")
	sh.ok(`put a/3 v`)
	sh.equals(second+read, "put\ta/3\tv")
	if consumer.wait() == 0 || strings.Contains(consumer.stdout.String(), "a/3") {
		t.Errorf("the first cluster's consumer did not fail before the second's began: %s", consumer)
	}
	sh.prints(`fairfeed subscription describe orders`, "held", "resume orders --claim")
	sh.fails(`fairfeed consume orders`, "is held")
	sh.fails(`fairfeed subscription resume orders`, "is held")

	sh.ok(`fairfeed subscription resume orders --claim`)
	want := []string{"put\ta/2\tv", "put\ta/3\tv", "clear\ta/\ta0", "snapshot\ta/1\tv", "snapshot\ta/2\tv", "snapshot\ta/3\tv"}
	if strings.Contains(consumer.stdout.String(), "a/2") { // It may have been acknowledged too.
		sh.equals(read+` | grep -v '^put.a/2'`, want[1:]...)
	} else {
		sh.equals(read, want...)
	}
	sh.prints(second+`fairfeed cluster claim`, "claimed: 1")
}

func TestTwoURLsOfOneReceiverDoNotShareKeys(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir data`)
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(hook.Close)
	second := `fairfeed subscription create second --prefix a/ --sink ` + strings.Replace(hook.URL, "127.0.0.1", "localhost", 1)
	sh.ok(`fairfeed subscription create first --prefix a/ --sink ` + hook.URL)
	sh.fails(second, "give each URI a different receiver=NAME")
	sh.ok(`fairfeed subscription update first --sink ` + hook.URL + `'?receiver=one'`)
	sh.ok(second + `'/other?receiver=other'`)
}
