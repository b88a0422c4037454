package cli

import (
	"context"
	"encoding/pem"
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
