package test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestSnapshotThenChangesWithPreviousValues(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put prev/a 1; fairfeed subscription create prev --prefix prev/ --previous-values
		put prev/a $'2\e'; put prev0 outside; delete prev/a`)
	sh.equals(`fairfeed consume prev -n 3 | cut -f3-`, "snapshot\tprev/a\t1\t", "put\tprev/a\t2\\x1b\t1", "delete\tprev/a\t\t2\\x1b")
	sh.prints(`fairfeed consume prev --json --watermarks --until now`,
		`"type":"snapshot_finished"`, `"type":"watermark"`, `"key":"cHJldi9h","value":"Mhs=","previous_value":"MQ=="}`)
}

func TestChangesHaveTheirStartTimestamps(t *testing.T) {
	testtool.Find(t, "jq")
	sh := newShell(t)
	sh.ok(`put began/a 1; fairfeed subscription create began --prefix began/; put began/a 2; delete began/a`)
	sh.equals(`fairfeed consume began -n 3 --json | jq -r '"\(.type) \(.start_ts != null and .start_ts < .ts)"'`,
		"snapshot false", "put true", "delete true")
}

// A name that is new to every etcd may still have a copy.
func TestAFirstClearIsPrintedWhereACopyIsKept(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put copied/a 1; fairfeed subscription create copied --prefix copied/`)
	const read = `fairfeed consume copied --until now | cut -f3 | uniq`
	sh.equals(read, "snapshot")
	sh.ok(`fairfeed subscription update copied --copy shared`)
	sh.equals(read, "reassigned", "clear", "snapshot")
	sh.ok(`for name in begun continued; do fairfeed subscription create anew-$name --prefix copied/; fairfeed consume anew-$name --ack --until now >> rows; done`)
	sh.equals(`cut -f3 rows`, "snapshot", "reassigned", "clear", "snapshot")
	sh.ok(`fairfeed subscription create owned --prefix copied/ --copy own`)
	sh.equals(`fairfeed consume owned --until now | cut -f3- | tr '\t' , | grep -v reassigned`, "clear,,", "snapshot,copied/a,1")
}

func TestOnlyWrittenRowsAreAcknowledged(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put acks/1 a; put acks/2 b; fairfeed subscription create acks --prefix acks/`)
	const unread = `fairfeed consume acks --until now | cut -f4`
	for range 2 {
		sh.equals(unread, "acks/1", "acks/2")
	}
	sh.fails(`fairfeed consume acks --ack > /dev/full`, "no space left")
	// A closed pipe is no error. A note that the stream waits only says that the machine is busy.
	sh.equals(`mkfifo unread; exec 4<>unread 3>unread 4<&-; fairfeed consume acks --ack 2>&1 >&3 | sed '/^Waiting for /d'`)
	sh.equals(`fairfeed consume acks --ack -n 1 | cut -f3,4`, "reassigned\tacks/", "clear\tacks/", "snapshot\tacks/1")
	sh.prints(unread, "acks/2")

	consumer := sh.start(`exec fairfeed consume acks --ack`)
	sh.awaitAcknowledgement("acks", consumer)
	consumer.Terminate()
	consumer.succeeds()
	sh.ok(`put acks/3 c`)
	sh.equals(unread, "acks/3")
}

// After the loss of etcd and of every disk, a name that has a copy looks new.
func TestAConsumerOfANewNameIsToldToClear(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put anew/1 a; fairfeed subscription create anew --prefix anew/`)
	sh.equals(`fairfeed consume anew --until now | cut -f3`, "snapshot")
	sh.equals(`fairfeed consume anew --ack --until now | cut -f3`, "reassigned", "clear", "snapshot")
}

func TestSecondConsumerTakesOverButAPeekDoesNot(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create over --prefix over/; put over/1 one`)
	first := sh.start(`fairfeed consume over --ack`)
	first.await("over/1")
	sh.ok(`fairfeed consume over --until now; put over/2 two`)
	sh.fails(`fairfeed consume over --ack`, "--take-over")
	sh.ok(`put over/2a still`)
	first.await("over/2")
	first.await("over/2a")

	second := sh.start(`fairfeed consume over --ack --take-over`)
	first.fails("another consumer")
	sh.ok(`put over/3 three`)
	second.await("over/3")
	sh.ok(`fairfeed subscription delete over --force`)
	second.fails("fairfeed subscription list")
}

func TestRepeatedBatchesGetThroughEveryRowOnce(t *testing.T) {
	sh := newShell(t)
	sh.ok(`for i in 1 2 3; do put batch/$i old; done; fairfeed subscription create batch --prefix batch/
		for i in 6 5 4; do put batch/$i new; done`)
	const batch = `fairfeed consume batch --ack -n 2 | cut -f4`
	sh.equals(batch, "batch/", "batch/", "batch/1", "batch/2") // A snapshot begins with its reassigned and its clear.
	sh.equals(batch, "batch/3", "batch/6")
	sh.equals(batch+`; fairfeed consume batch --until now`, "batch/5", "batch/4")
}

func TestUntilFailsWhenItIsStoppedEarly(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create cut-short --prefix cut-short/; fairfeed subscription pause cut-short`)
	consumer := sh.start(`exec fairfeed consume cut-short --until now`)
	consumer.await("resumed")
	consumer.Terminate()
	consumer.fails("the output is incomplete")
}

func TestCreateSaysWhatItFollowsAndWhetherRowsCome(t *testing.T) {
	sh := newShell(t)
	sh.fails(`fairfeed subscription create said --prefix 'said/*'`, `write \x2a`)
	sh.prints(`fairfeed subscription create said --prefix said/ --prefix 'said\x2c' --range saia..saic`, `said\x2c  said/`, "saia..saic", "exact")
	sh.prints(`fairfeed subscription create unsaid --prefix said/ --start now`, "existing rows do not come")
}

func TestPauseHoldsRowsUntilResume(t *testing.T) {
	sh := newShell(t)
	sh.prints(`fairfeed subscription create held --prefix held/; fairfeed subscription pause held; put held/1 one`, "is paused")
	consumer := sh.start(`fairfeed consume held --ack -n 1`)
	consumer.await("resumed")
	if rows := consumer.stdout.String(); strings.Contains(rows, "held/1") {
		t.Errorf("delivered while paused: %s", rows)
	}
	sh.ok(`fairfeed subscription resume held`)
	consumer.await("held/1")
	consumer.succeeds()
}

func TestSeekReplaysAndEndsOpenStreams(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create sought --prefix sought/ --start now; put sought/k 1`)
	between := sh.describe("sought").NowTS
	sh.ok(`put sought/k 2`)
	consumer := sh.start(`fairfeed consume sought --ack`)
	sh.awaitAcknowledgement("sought", consumer)

	const replay = `fairfeed consume sought --until now | cut -f3,5`
	sh.prints(fmt.Sprint(`fairfeed subscription seek sought --force --to `, between), "starts again at", fmt.Sprint(between))
	sh.prints(`fairfeed subscription describe sought --json | tr -d " "`, `"generation":"2"`)
	consumer.fails("seek")
	sh.equals(replay, "put\t2")
	sh.ok(fmt.Sprint(`fairfeed subscription seek sought --force --snapshot --to `, between))
	sh.equals(replay, "reassigned\tsought0", "clear\tsought0", "snapshot\t1", "put\t2")
}

func TestPartsShareTheKeys(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create split --parts 2 ` + backgroundKeys)
	sh.fails(`fairfeed consume split`, "--part, from 0 to 1")
	sh.ok(fmt.Sprint(`fairfeed subscription create whole --snapshot `+backgroundKeys+` --start `, sh.describe("split").StartTS))
	sh.equals(`rows() { fairfeed consume "$@" --until now | grep $'\tsnapshot\t' | sort; }
		rows whole > whole; rows split --part 0 > 0; rows split --part 1 --gateway > 1
		test -s 0; test -s 1; sort 0 1 | cmp - whole`)
}

func TestRowOfEightMebibytes(t *testing.T) {
	sh := newShell(t)
	value := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	sh.ok(`fairfeed subscription create huge --prefix huge/`)
	putLarge(t, "huge/row", value)
	for _, route := range []string{"", "--gateway"} {
		var row struct{ Value []byte }
		sh.decode(`fairfeed consume huge -n 1 --json `+route, &row)
		if !bytes.Equal(row.Value, value) {
			t.Errorf("consume %s gave another value, of %d bytes", route, len(row.Value))
		}
	}
}

func TestRowFromTheOfficialClientArrivesThroughGrpcurl(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "grpcurl")
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	const call = `grpcurl -plaintext -d '%s' "$FAIRFEED_SERVER" fairfeed.v1.Fairfeed/%s`
	sh.ok(fmt.Sprintf(call, `{"spec": {"name": "plain", "start": "NOW", "prefixes": ["`+encode("plain/")+`"]}}`, "CreateSubscription"))
	stream := sh.start(fmt.Sprintf(call, `{"name": "plain"}`, "Subscribe"))
	stream.await(`"opened"`)
	sh.ok(`put plain/key hello`)
	stream.await(`"key": "` + encode("plain/key") + `"`)
	stream.await(`"value": "` + encode("hello") + `"`)
}

func TestRowsThatAPipeStillHoldsAreNotAcknowledged(t *testing.T) {
	sh := newShell(t)
	sh.ok(`put piped/1 a; fairfeed subscription create piped --prefix piped/`)
	sh.ok(`fairfeed consume piped --ack | sleep 4`)
	sh.equals(`fairfeed consume piped --ack --until now | cut -f3,4`, "reassigned\tpiped/", "clear\tpiped/", "snapshot\tpiped/1")
}

func TestAFullDiskLeavesOnlyWholeLines(t *testing.T) {
	sh := newShell(t)
	sh.ok(`for i in 1 2 3; do put torn/$i "$(printf %0400d $i)"; done; fairfeed subscription create torn --prefix torn/`)
	const consume = `fairfeed consume torn --ack --until now --json --encoding text >> rows`
	sh.fails(`ulimit -f 1; `+consume, "file too large")
	sh.ok(consume)
	sh.equals(`jq -r '.key // empty' rows | sort -u`, "torn/1", "torn/2", "torn/3")
}
