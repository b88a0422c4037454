package test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// A delete, a clear or a failure would each tell the consumer that its copy is wrong.
func TestAConsumerHearsOfARangeDelete(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put dropped/1 a; fairfeed subscription create dropped --prefix dropped/`)
	sh.equals(`fairfeed consume dropped --ack --until now | cut -f3,4`, "reassigned\tdropped/", "clear\tdropped/", "snapshot\tdropped/1")

	store, err := txnkv.NewClient([]string{demo.pd})
	check(t, err)
	defer store.Close()
	_, err = store.DeleteRange(t.Context(), []byte("dropped/"), []byte("dropped0"), 1)
	check(t, err)
	sh.ok(`put dropped/2 b; fairfeed subscription create after-the-drop --prefix dropped/`)
	sh.equals(`fairfeed consume after-the-drop --until now | cut -f4`, "dropped/2")

	var wrong error
	consumer := sh.start(`fairfeed consume dropped --ack --until now`)
	if consumer.wait() == 0 {
		heard := strings.Split(strings.TrimSpace(consumer.stdout.String()), "\n")
		if len(heard) == 1 && strings.Contains(heard[0], "dropped/2") {
			wrong = errors.New("the watermark passed the range delete, and the copy keeps dropped/1")
		}
	}
	testtool.KnownIssue(t, "writes-that-no-feed-carries", wrong)
}

// No encoder writes "order/": its last character has bits set that stand for no byte.
func TestAKeyThatIsNotInBase64IsRefusedOverHTTP(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "curl")
	create := func(fields string) string {
		return sh.ok(`curl -sS -o answer -w '%{http_code}' "http://${FAIRFEED_SERVER%%,*}/v1/subscriptions" -d '{"name": "unencoded", ` + fields + `}'`)
	}
	for _, fields := range []string{`"prefixes": ["b3JkZXIv", "order/"]`, `"previousValues": true, "ranges": [{"start": "YQ==", "end": "orders"}]`} {
		if code := create(fields); code != "400" {
			t.Fatalf("%s is answered with %s", fields, code)
		}
		sh.ok(`grep -q 'is not base64' answer`)
	}
	if code := create(`"prefixes": ["orderw", "ordeqw==", "-_8", "+/4=", "b3Jk\nZXIv"], "ranges": null`); code != "200" {
		t.Fatalf("base64 is answered with %s: %s", code, sh.ok("cat answer"))
	}
	sh.ok(`fairfeed subscription delete unencoded --force`)
}

// Another subscription keeps the deleted row's change in the pullers' log.
func TestAReplayToBeforeASnapshotBringsNoRowBackThatARangeDeleteTook(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create keeps-the-log --prefix reloaded/ --start now; fairfeed consume keeps-the-log --ack --until now`)
	before := strings.TrimSpace(sh.ok(`put reloaded/first a; fairfeed consume keeps-the-log --until now | cut -f2 | tail -1`))
	sh.ok(`put reloaded/old a; fairfeed consume keeps-the-log --until now`)
	store, err := txnkv.NewClient([]string{demo.pd})
	check(t, err)
	defer store.Close()
	_, err = store.DeleteRange(t.Context(), []byte("reloaded/"), []byte("reloaded0"), 1)
	check(t, err)
	sh.ok(`put reloaded/new b; fairfeed subscription create reloaded --prefix reloaded/; fairfeed consume reloaded --ack --until now`)

	sh.ok(`fairfeed subscription seek reloaded --to now --force; fairfeed subscription seek reloaded --force --to ` + before)
	sh.equals(`fairfeed consume reloaded --until now | cut -f4`, "reloaded/new")
	sh.ok(`fairfeed subscription delete reloaded --force; fairfeed subscription delete keeps-the-log --force`)
}
