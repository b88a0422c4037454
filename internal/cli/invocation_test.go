package cli

import (
	"context"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// guardedAPI lists one subscription, whose reason would clear a terminal, to the right token.
type guardedAPI struct {
	fairfeedv1.UnimplementedFairfeedServer
}

func (guardedAPI) ListSubscriptions(ctx context.Context, _ *fairfeedv1.ListSubscriptionsRequest) (*fairfeedv1.ListSubscriptionsResponse, error) {
	if strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), "") != "Bearer secret" {
		return nil, status.Error(codes.Unauthenticated, "who is it?")
	}
	return &fairfeedv1.ListSubscriptionsResponse{Subscriptions: []*fairfeedv1.Subscription{{StateReason: "clear\x1b[2J"}}}, nil
}

func TestTLSAndTokenFile(t *testing.T) {
	api := grpc.NewServer()
	fairfeedv1.RegisterFairfeedServer(api, guardedAPI{})
	server := httptest.NewUnstartedServer(api)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}

	for flags, want := range map[string]string{
		"--token-file - --ca " + ca: "clear [2J\n",
		"--token wrong --ca " + ca:  "error: who is it?\ntry:   a token",
		"--token secret --tls":      "unknown authority",
		"--token secret":            "give --ca if it uses TLS",
	} {
		var printed strings.Builder
		args := strings.Fields("subscription list --server " + server.Listener.Addr().String() + " " + flags)
		Run(t.Context(), args, strings.NewReader("\ufeffsecret\r\n"), &printed, &printed)
		if !strings.Contains(printed.String(), want) {
			t.Errorf("%s printed %q, want %q", flags, &printed, want)
		}
	}
}

// releasedAPI refuses an option as release 5f0f7990 does.
type releasedAPI struct {
	fairfeedv1.UnimplementedFairfeedServer
}

func (releasedAPI) DescribeSubscription(_ context.Context, req *fairfeedv1.DescribeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	if req.WithTables {
		return nil, status.Error(codes.Unimplemented, "this puller does not know field 4")
	}
	return &fairfeedv1.Subscription{Spec: &fairfeedv1.SubscriptionSpec{Name: req.Name}}, nil
}

func TestAPullerOfTheLastReleaseCanBeAskedAboutASubscription(t *testing.T) {
	api := grpc.NewServer()
	defer api.Stop()
	fairfeedv1.RegisterFairfeedServer(api, releasedAPI{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = api.Serve(listener) }()
	for command, works := range map[string]bool{"describe": true, "shards": true, "describe --yaml": false} {
		var printed strings.Builder
		args := strings.Fields("subscription " + command + " orders --server " + listener.Addr().String())
		if code := Run(t.Context(), args, strings.NewReader(""), &printed, &printed); (code == 0) != works {
			t.Errorf("%s printed %q", command, &printed)
		}
	}
}

func TestApplyRefusesTwoFilesForAPlaceThatHasOneOwner(t *testing.T) {
	for sinks, isRefused := range map[[2]string]bool{
		{"redis://cache?set={table}:{key}", "redis://CACHE:6379/0?parts=2&set={table}:{key}"}: true,
		{"opensearch://search/{table}", "opensearch://search:9200/{table}"}:                   true,
		{"redis://cache?set=a:{key}", "redis://cache?set=b:{key}"}:                            false,
		{"redis://cache/1?set={key}", "redis://cache?set={key}"}:                              false,
		{"redis://cache?del={table}:{key}", "redis://cache?del={table}:{key}"}:                false,
	} {
		a := &applier{files: make(map[string]specFile)}
		for i, name := range []string{"a", "b"} {
			a.files[name] = specFile{path: name, draft: &draft{spec: &fairfeedv1.SubscriptionSpec{Sink: sinks[i]}}}
		}
		if err := a.checkOwners([]string{"a", "b"}); (err != nil) != isRefused {
			t.Errorf("%q gives %v", sinks, err)
		}
	}
}
