package server

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/jsonapi"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

func TestJSONCalls(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	for _, c := range []struct {
		request, body string
		code          int
		want          string
		arrives       proto.Message
	}{
		{"POST /v1/subscriptions", `{"name":"a","prefixes":["by8="]}`, 200, `"1152921504606846977"`,
			&fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "a", Prefixes: [][]byte{[]byte("o/")}}}},
		{"PATCH /v1/subscriptions/a", `{"paused":false}`, 200, `"state_reason"`,
			&fairfeedv1.UpdateSubscriptionRequest{Name: "a", Paused: proto.Bool(false)}},
		{"POST /v1/subscriptions/a/ack", `{"name":"b","position":"AQ=="}`, 200, "{}", &fairfeedv1.AckRequest{Name: "a", Position: []byte{1}}},
		{"POST /v1/subscriptions/missing/events", `{"part":2}`, 404, "no such subscription", &fairfeedv1.SubscribeRequest{Name: "missing", Part: 2}},
		{"GET /v1/subscriptions/missing/events?peek=false", "", 404, "no such subscription", &fairfeedv1.SubscribeRequest{Name: "missing", Peek: true}},
		{"POST /v1/subscriptions", `{"title":"a"}`, 400, "title", nil},
		{"POST /v1/subscriptions", `{"name":`, 400, "EOF", nil},
		{"POST /v1/subscriptions", `{"name":"a"} {"name":"b"}`, 400, "more follows", nil},
		{"POST /v1/subscriptions/a/ack", "\ufeff{}\r\n", 200, "{}", &fairfeedv1.AckRequest{Name: "a"}},
		{"POST /v1/subscriptions/a/events?peek=true", "", 400, "takes no query", nil},
		{"POST /v1/subscriptions/a/events", `{"title":"a"}`, 400, "title", nil},
		{"GET /v1/subscriptions/events", "", 501, "DescribeSubscription", nil},
		{"POST /v1/subscriptions/a/seek?ts=5", "", 400, "takes no query", nil},
		{"GET /v1/subscriptions/caf%E9", "", 400, "UTF-8", nil},
		{"GET /v1/export?after=caf%E9", "", 400, "UTF-8", nil},
		{"POST /v1/cluster", "", 405, "has no POST", nil},
		{"GET /v1/nothing", "", 404, "has no GET", nil},
		// The fake leaves these out, and its error names the method that was reached.
		{"GET /v1/subscriptions", "", 501, "ListSubscriptions", nil},
		{"GET /v1/subscriptions/a", "", 501, "DescribeSubscription", nil},
		{"DELETE /v1/subscriptions/a", "", 501, "DeleteSubscription", nil},
		{"POST /v1/subscriptions/a/seek", "{}", 501, "SeekSubscription", nil},
		{"POST /v1/subscriptions/a/change", "{}", 501, "ChangeSubscription", nil},
		{"GET /v1/export", "", 501, "ExportSubscriptions", nil},
		{"POST /v1/import", "{}", 501, "ImportSubscriptions", nil},
		{"POST /v1/cluster/claim", `{"names":["orders"]}`, 501, "ClaimSubscriptions", nil},
		{"GET /v1/cluster", "", 501, "GetClusterStatus", nil},
		{"PATCH /v1/cluster", `{"scan_cap":3}`, 501, "UpdateCluster", nil},
	} {
		code, body := f.fetch(c.request, c.body)
		var answer struct{ Error struct{ Code int } }
		if err := json.Unmarshal([]byte(body), &answer); code != c.code || !strings.Contains(body, c.want) || err != nil {
			t.Errorf("%s: got %d %s, want %d with %s", c.request, code, body, c.code, c.want)
		}
		if stream := strings.Contains(c.request, "/events") && strings.Count(c.request, "/") == 4; stream != (answer.Error.Code != 0) {
			t.Errorf("%s: only a stream's refusal goes under \"error\", but got %s", c.request, body)
		}
		if got := f.puller.lastRequest.Swap(nil); (got == nil) != (c.arrives == nil) || got != nil && !proto.Equal(*got, c.arrives) {
			t.Errorf("%s did not arrive as %v", c.request, c.arrives)
		}
	}
}

func TestJSONStreamDecodesChangesAsTheyCome(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	_, body := f.open("POST /v1/subscriptions/orders/events", "")
	line, err := bufio.NewReader(body).ReadString('\n')
	check(t, err)
	want := `{"result":{"changes":{"changes":[{"key":"aw==","commit_ts":"7","op":"PUT","value":"","previous_value":"","start_ts":"0"}]}}}` + "\n"
	if strings.ReplaceAll(line, " ", "") != want {
		t.Errorf("got %s", line)
	}
}

// The puller watches the socket with that address, so that newcomers give way to an HTTP consumer too.
func TestJSONStreamsPeerIsTheHTTPCaller(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	conn, err := net.Dial("tcp", f.addr)
	check(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "GET /v1/subscriptions/orders/events HTTP/1.1\r\nHost: %s\r\n\r\n", f.addr)
	check(t, err)
	_, err = bufio.NewReader(conn).ReadString('\n')
	check(t, err)
	if got := f.puller.lastCaller.Load().Addr; got.String() != conn.LocalAddr().String() {
		t.Errorf("the stream's peer is %v, and the caller %v", got, conn.LocalAddr())
	}
}

func TestOversizedJSONIsRefusedUnread(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	conn, err := net.Dial("tcp", f.addr)
	check(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "POST /v1/import HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", jsonapi.MaxBodyBytes+1)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("got %s", response.Status)
	}
}
