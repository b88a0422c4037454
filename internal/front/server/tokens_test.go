package server

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A test token is its role and a suffix.
const (
	suffix     = "-token-for-tests"
	accessFile = "admin admin" + suffix + "\nmonitor monitor" + suffix + "\npeer peer" + suffix + "\nconsumer consumer" + suffix + " orders eu-*\n"
)

var roles = []string{"admin", "monitor", "consumer", "peer"}

// call makes any kind of call with one request, and returns its first answer's error.
func call(ctx context.Context, conn grpc.ClientConnInterface, method string, request proto.Message) error {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(request) // Receiving reports the failure.
	return stream.RecvMsg(&emptypb.Empty{})
}

func TestWhoMayCallWhat(t *testing.T) {
	t.Parallel()
	f, _ := startSecure(t)
	conn := f.dial()
	leg := func(name string) *pullerv1.Leg { return &pullerv1.Leg{Reader: &pullerv1.Reader{Name: name}} }
	const public, internal = "/fairfeed.v1.Fairfeed/", "/fairfeed.puller.v1.Puller/"
	for _, c := range []struct {
		method  string
		request proto.Message
		allowed string
	}{
		{public + "CreateSubscription", &fairfeedv1.CreateSubscriptionRequest{}, "admin"},
		{public + "UpdateSubscription", &fairfeedv1.UpdateSubscriptionRequest{Name: "orders"}, "admin"},
		{public + "ChangeSubscription", &fairfeedv1.ChangeSubscriptionRequest{Name: "orders"}, "admin"},
		{public + "SeekSubscription", &fairfeedv1.SeekSubscriptionRequest{Name: "orders"}, "admin"},
		{public + "SeekSubscription", &fairfeedv1.SeekSubscriptionRequest{Name: "orders", Snapshot: true}, "admin consumer"},
		{public + "SeekSubscription", &fairfeedv1.SeekSubscriptionRequest{Name: "orders", Rolling: true}, "admin consumer"},
		{public + "SeekSubscription", &fairfeedv1.SeekSubscriptionRequest{Name: "orders", Snapshot: true, Ts: 1}, "admin"},
		{public + "SeekSubscription", &fairfeedv1.SeekSubscriptionRequest{Name: "payroll", Snapshot: true}, "admin"},
		{public + "DeleteSubscription", &fairfeedv1.DeleteSubscriptionRequest{Name: "orders"}, "admin"},
		{public + "ExportSubscriptions", &emptypb.Empty{}, "admin"},
		{public + "ImportSubscriptions", &emptypb.Empty{}, "admin"},
		{public + "ClaimSubscriptions", &emptypb.Empty{}, "admin"},
		{public + "UpdateCluster", &emptypb.Empty{}, "admin"},
		{public + "ListSubscriptions", &emptypb.Empty{}, "admin monitor"},
		{public + "GetClusterStatus", &emptypb.Empty{}, "admin monitor"},
		{public + "DescribeSubscription", &fairfeedv1.DescribeSubscriptionRequest{Name: "orders"}, "admin monitor consumer"},
		{public + "DescribeSubscription", &fairfeedv1.DescribeSubscriptionRequest{Name: "payroll"}, "admin monitor"},
		{public + "Subscribe", &fairfeedv1.SubscribeRequest{Name: "eu-west"}, "admin consumer peer"},
		{public + "Subscribe", &fairfeedv1.SubscribeRequest{Name: "orders2", Peek: true}, "admin peer"},
		{public + "Ack", &fairfeedv1.AckRequest{Name: "orders"}, "admin consumer peer"},
		{public + "Ack", &fairfeedv1.AckRequest{Name: "payroll"}, "admin peer"},
		{internal + "GetLayout", &emptypb.Empty{}, "admin consumer peer"},
		{internal + "Open", &fairfeedv1.SubscribeRequest{Name: "orders"}, "admin consumer peer"},
		{internal + "Open", &fairfeedv1.SubscribeRequest{Name: "payroll"}, "admin peer"},
		{internal + "Probe", leg("orders"), "admin consumer peer"},
		{internal + "Probe", leg("payroll"), "admin peer"},
		{internal + "Read", &pullerv1.ReadRequest{Leg: leg("orders")}, "admin consumer peer"},
		{internal + "Read", &pullerv1.ReadRequest{Leg: leg("payroll")}, "admin peer"},
		{internal + "Read", &pullerv1.ReadRequest{}, "admin peer"},
		{"/fairfeed.peer.v1.Peer/Inspect", &emptypb.Empty{}, "peer"},
		{"/fairfeed.peer.v1.Peer/Load", &emptypb.Empty{}, "peer"},
		{"/fairfeed.peer.v1.Slots/Borrow", &emptypb.Empty{}, "peer"},
		{"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
			&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}, "admin monitor consumer peer"},
		{public + "AddedLater", &emptypb.Empty{}, ""},
	} {
		wantCode(t, c.method+" without a token", call(t.Context(), conn, c.method, c.request), codes.Unauthenticated)
		wantCode(t, c.method+" with a wrong token", call(withToken(t, "wrong"+suffix), conn, c.method, c.request), codes.Unauthenticated)
		for _, role := range roles {
			want := []codes.Code{codes.PermissionDenied}
			if strings.Contains(c.allowed, role) {
				want = []codes.Code{codes.OK, codes.Unimplemented}
			}
			if err := call(withToken(t, role+suffix), conn, c.method, c.request); !slices.Contains(want, status.Code(err)) {
				t.Errorf("%s {%v} as %s: got %v, want %v", c.method, c.request, role, err, want)
			}
		}
	}
}

func TestWhoMayFetchWhat(t *testing.T) {
	t.Parallel()
	f, _ := startSecure(t)
	for request, allowed := range map[string]string{
		"GET /":                                "admin monitor",
		"GET /metrics":                         "admin monitor",
		"GET /debug/pprof/heap":                "admin",
		"POST /v1/subscriptions":               "admin",
		"GET /v1/subscriptions/orders/events":  "admin consumer peer",
		"GET /v1/subscriptions/payroll/events": "admin peer",
	} {
		if code, _ := f.fetch(request, ""); code != http.StatusUnauthorized {
			t.Errorf("%s without a token: %d", request, code)
		}
		for _, role := range roles {
			want := http.StatusForbidden
			if strings.Contains(allowed, role) {
				want = http.StatusOK
			}
			for _, header := range []string{"Bearer " + role + suffix, "Basic " + base64.StdEncoding.EncodeToString([]byte("me:"+role+suffix))} {
				if code, _ := f.open(request, "", "Authorization", header); code != want {
					t.Errorf("%s with %s: got %d, want %d", request, header, code, want)
				}
			}
		}
	}
	for _, probe := range []string{"GET /healthz", "GET /readyz"} {
		if code, _ := f.fetch(probe, ""); code != http.StatusOK {
			t.Errorf("%s without a token: %d", probe, code)
		}
	}
}

func TestRevokingEndsOnlyThatTokensStreams(t *testing.T) {
	t.Parallel()
	f, files := startSecure(t)
	orders, europe := f.subscribe("consumer"+suffix, "orders"), f.subscribe("consumer"+suffix, "eu-west")
	_, overHTTP := f.open("GET /v1/subscriptions/orders/events", "", "Authorization", "Bearer consumer"+suffix)
	f.subscribe("admin"+suffix, "orders")

	replaceFile(t, files.Access, strings.Replace(accessFile, " eu-*", "", 1))
	_, err := europe.Recv()
	wantCode(t, "a subscription taken from the token", err, codes.PermissionDenied)

	replaceFile(t, files.Access, strings.Replace(accessFile, "consumer"+suffix, "replaced"+suffix, 1))
	_, err = orders.Recv()
	wantCode(t, "a revoked token", err, codes.Unauthenticated)
	if rest, _ := io.ReadAll(overHTTP); !strings.Contains(string(rest), "revoked") {
		t.Errorf("the JSON stream ended with %s", rest)
	}
	f.subscribe("replaced"+suffix, "orders")
	if ended := len(f.puller.streamEnded); ended != 3 {
		t.Errorf("%d streams ended, want the consumer's 3", ended)
	}
}

func TestABadAccessFileIsReportedAndAnEmptyOneRevokes(t *testing.T) {
	t.Parallel()
	f, files := startSecure(t)
	staleIs := func(value string) func() bool {
		return func() bool {
			_, metrics := f.fetch("GET /metrics", "", "Authorization", "Bearer monitor"+suffix)
			return strings.Contains(metrics, "\nfairfeed_credentials_stale "+value)
		}
	}
	replaceFile(t, files.Access, accessFile+"\nnonsense")
	eventually(t, "the report of a bad file", staleIs("1"))
	stream := f.subscribe("consumer"+suffix, "orders")
	replaceFile(t, files.Access, "")
	_, err := stream.Recv()
	wantCode(t, "a token of an emptied file", err, codes.Unauthenticated)
	replaceFile(t, files.Access, accessFile)
	eventually(t, "the recovery", staleIs("0"))
}

func TestRevocationTakesEffectThoughAnotherLineIsWrong(t *testing.T) {
	t.Parallel()
	f, files := startSecure(t)
	revoked := f.subscribe("admin"+suffix, "orders")
	edited := strings.NewReplacer("admin"+suffix, "replaced"+suffix, " eu-*", " eu-*, us-*").Replace(accessFile)
	replaceFile(t, files.Access, edited)
	eventually(t, "the revocation", func() bool {
		code, _ := f.fetch("GET /metrics", "", "Authorization", "Bearer admin"+suffix)
		return code == http.StatusUnauthorized
	})
	_, err := revoked.Recv()
	wantCode(t, "a revoked token", err, codes.Unauthenticated)
	f.subscribe("consumer"+suffix, "eu-west") // Its own line is the wrong one.
	if _, metrics := f.fetch("GET /metrics", "", "Authorization", "Bearer replaced"+suffix); !strings.Contains(metrics, "\nfairfeed_credentials_stale 1") {
		t.Error("the wrong line is not reported")
	}
}

func TestPullersFollowTheirOwnTokensRotation(t *testing.T) {
	t.Parallel()
	f, files := startSecure(t)
	conn := f.dialWith(f.guard.PeerOptions()...)
	wantCode(t, "a call as a peer", call(t.Context(), conn, peerv1.Peer_Load_FullMethodName, &emptypb.Empty{}), codes.Unimplemented)

	replaceFile(t, files.Access, strings.Replace(accessFile, "peer"+suffix, "rotated"+suffix, 1))
	outsider := f.dial()
	eventually(t, "the old token's end", func() bool {
		return status.Code(call(withToken(t, "peer"+suffix), outsider, peerv1.Peer_Load_FullMethodName, &emptypb.Empty{})) == codes.Unauthenticated
	})
	wantCode(t, "the same connection afterwards", call(t.Context(), conn, peerv1.Peer_Load_FullMethodName, &emptypb.Empty{}), codes.Unimplemented)
}
