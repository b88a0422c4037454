package files

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// uploads keeps the body of each request.
type uploads struct {
	mu     sync.Mutex
	bodies [][]byte
}

func (u *uploads) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bodies = append(u.bodies, body)
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}, err
}

func TestFilesReachABucketThoughTheDataDiskFails(t *testing.T) {
	unusable := filepath.Join(t.TempDir(), "data") // A file in a folder's place refuses root too.
	must(t, os.WriteFile(unusable, nil, 0o600))
	var sent uploads
	client, err := minio.New("bucket.invalid", &minio.Options{Region: "us-east-1", Secure: true, Transport: &sent})
	must(t, err)
	w := newFixture(t, "").open(1)
	folder := w.chain.place
	w.chain.place = &bucket{bucketConfig: &bucketConfig{name: "lake"}, client: client, tempDir: filepath.Join(unusable, "sinks")}
	const rows = 5000
	must(t, w.Write(sinktest.Changes(slices.Repeat([]string{fillsAFile}, rows)...)), w.roll(), w.finishing.Wait())
	w.chain.place = folder
	if got := bytes.Count(slices.Concat(sent.bodies...), []byte(strings.TrimPrefix(fillsAFile, "k="))); got != rows {
		t.Errorf("%d rows of %d arrived", got, rows)
	}
	for _, body := range sent.bodies {
		if len(body) > 2*stagedInMemoryBytes {
			t.Errorf("a file of %d bytes was kept in memory", len(body))
		}
	}
}

func TestAFileIsWholeThoughTheDataDiskFailsInItsMiddle(t *testing.T) {
	begun, err := (&bucket{tempDir: t.TempDir()}).Begin("rows.ndjson")
	must(t, err)
	defer begun.Abandon()
	f, content := begun.(*stagedFile), make([]byte, 3000)
	_, _ = rand.Read(content)
	for i, piece := range slices.Collect(slices.Chunk(content, 1000)) {
		if i == 1 {
			// The same bytes, in a file that takes no more.
			name := filepath.Join(t.TempDir(), "head")
			must(t, os.WriteFile(name, content[:1000], 0o600), f.head.Close())
			f.head, err = os.Open(name)
		}
		_, writeErr := f.Write(piece)
		must(t, err, writeErr)
	}
	must(t, iotest.TestReader(io.NewSectionReader(f, 0, int64(len(content))), content))
}
