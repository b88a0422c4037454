package tikv

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/credentials"
)

// selfSigned returns one certificate for 127.0.0.1, as a client's files and as a server's credentials.
func selfSigned(t testing.TB) (TLSFiles, credentials.TransportCredentials) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	certificate := lender.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	public := write("CERTIFICATE", certificate.Certificate[0])
	return TLSFiles{CA: public, Cert: public, Key: write("PRIVATE KEY", key)}, credentials.NewServerTLSFromCert(&certificate)
}

func TestLocksAreClearedOverTLSAfterAFailedCall(t *testing.T) {
	locks := []*Lock{{Key: []byte("a"), PrimaryLock: []byte("primary"), LockType: kvrpcpb.Op_Put, LockVersion: 10, LockTtl: 3000}}
	fake := &fakeStore{secure: true, locks: locks}
	store := connect(t, fake)
	try := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := store.ClearLocks(ctx, locks, 10)
		return err
	}
	fake.failsOnce.Store(true)
	deadline := time.Now().Add(time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatalf("the node answers again, and the lock stays: %v", err)
		}
	}
}

func TestAFeedThatWaitsForTicksArrivesWholeOverTLS(t *testing.T) {
	const count = 300
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1<<(i%18)) }
	store := connect(t, &fakeStore{secure: true, feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
		_, err := stream.Recv()
		for i := 0; i < count && err == nil; i++ {
			rows := &cdcpb.Event_Entries{Entries: []*cdcpb.Event_Row{{Type: Committed, Value: value(i)}}}
			err = stream.Send(&cdcpb.ChangeDataEvent{Events: []*cdcpb.Event{{RegionId: 1, Event: &cdcpb.Event_Entries_{Entries: rows}}}})
			time.Sleep(100 * time.Microsecond)
		}
		return err
	}})
	stream, err := store.OpenStream(t.Context(), wholeRoute.Node)
	if err != nil {
		t.Fatal(err)
	}
	stream.Hurry(false)
	go func() { // so often that some come in the middle of a record
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Microsecond) {
			store.Tick(time.Millisecond)
		}
	}()
	if err := stream.Send(Request{Route: wholeRoute}); err != nil {
		t.Fatal(err)
	}
	for i := range count {
		if batch, err := stream.Recv(); err != nil || !bytes.Equal(batch.Events[0].Rows[0].Value, value(i)) {
			t.Fatalf("message %d is wrong, error %v", i, err)
		}
	}
}

func TestPagesAreReadOverTLSOnlyFromTheNodeThatTheCertificateNames(t *testing.T) {
	value := bytes.Repeat([]byte("0123456789"), 300_000)
	fake := &fakeStore{secure: true, scan: func(r *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
		if r.Context.ClusterId != fakeClusterID {
			t.Errorf("the node was asked %v", r)
		}
		return &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: []byte("b"), Value: value}}}
	}}
	store, request := connect(t, fake), somePage
	request.MaxBytes = 2 * len(value)
	if page, err := store.ReadPage(t.Context(), request); err != nil || !bytes.HasSuffix(page.Changes, value) {
		t.Errorf("got %d bytes, and error %v", len(page.Changes), err)
	}
	store.mu.Lock()
	store.mu.nodes[2], request.Route.Node = &nodeClient{address: strings.Replace(fake.address, "127.0.0.1", "localhost", 1)}, 2
	store.mu.Unlock()
	if _, err := store.ReadPage(t.Context(), request); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("under another name, the node gave %v", err)
	}
}
