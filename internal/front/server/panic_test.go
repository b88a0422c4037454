package server

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

type panickingPuller struct{ *fakePuller }

func (p panickingPuller) Register(server grpc.ServiceRegistrar) {
	fairfeedv1.RegisterFairfeedServer(server, p)
}

func (panickingPuller) Ack(context.Context, *fairfeedv1.AckRequest) (*fairfeedv1.AckResponse, error) {
	panic("a planted bug")
}

func TestAPanicEndsOnlyItsRequest(t *testing.T) {
	const inChild = "PANICKING_SERVER"
	if os.Getenv(inChild) != "" {
		server, err := Listen(newConfig(t, security.Files{}))
		check(t, err)
		go func() { _ = server.Serve(context.Background(), panickingPuller{new(fakePuller)}) }()
		_, err = fairfeedv1.NewFairfeedClient((&fixture{t: t, addr: server.Advertise()}).dial()).Ack(t.Context(), &fairfeedv1.AckRequest{Name: "a"})
		wantCode(t, "the request", err, codes.Internal)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	if err != nil && !bytes.Contains(output, []byte("panic: a planted bug")) {
		t.Fatalf("%v: %s", err, output)
	} else if err != nil {
		err = errors.New("the process died")
	}
	testtool.KnownIssue(t, "a-panic-ends-the-puller", err)
}
