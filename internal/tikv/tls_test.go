package tikv

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/credentials"
)

// selfSigned returns one certificate for 127.0.0.1, as a client's files and as a server's credentials.
func selfSigned(t *testing.T) (TLSFiles, credentials.TransportCredentials) {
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
