package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// proxied fails the upload of a large file as an outage would. While it is down, it fails every write.
type proxied struct {
	place
	mostBytes   int64
	upAt        time.Time
	servesReads bool
}

func (p proxied) Read(ctx context.Context, name string) ([]byte, error) {
	if time.Now().Before(p.upAt) && !p.servesReads {
		return nil, errUnavailable
	}
	return p.place.Read(ctx, name)
}

func (p proxied) Create(ctx context.Context, name string, data []byte) error {
	if time.Now().Before(p.upAt) {
		return errUnavailable
	}
	return p.place.Create(ctx, name, data)
}

func (p proxied) Begin(name string) (upload, error) {
	file, err := p.place.Begin(name)
	return proxiedFile{file.(*localFile), p}, err
}

type proxiedFile struct {
	*localFile
	proxy proxied
}

func (f proxiedFile) Finish(ctx context.Context) error {
	if size, _ := f.Seek(0, io.SeekCurrent); size > f.proxy.mostBytes || time.Now().Before(f.proxy.upAt) {
		return errUnavailable
	}
	return f.localFile.Finish(ctx)
}

func TestAFileThatFailsWhileItsBucketIsUpIsTriedSmaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		f, part := newFixture(t, ""), sinktest.Part(1)
		try := func(mostBytes int64, downFor time.Duration) error {
			opened, err := f.sink.Open(ctx, f.env, part)
			must(t, err)
			w := opened.(*writer)
			defer w.Close()
			w.chain.place = proxied{w.chain.place, mostBytes, time.Now().Add(downFor), false}
			return cmp.Or(w.Write(sinktest.Changes(slices.Repeat([]string{fillsAFile}, 300)...)), w.Flush(at("1")))
		}
		must(t, try(1<<20, time.Hour))
		err := try(60<<10, 0)
		for tries := 0; errors.Is(err, errMayBeTooLarge) && tries < 10; tries++ {
			err = try(60<<10, 0)
		}
		must(t, err)
	})
}

func TestFilesAreAsLargeAsBeforeOnceAFullBucketHasRoom(t *testing.T) {
	for name, outage := range map[string]struct {
		mostBytes       int64
		downFor, settle time.Duration
	}{
		"it takes no write":          {mostBytes: 1 << 20, downFor: 90 * time.Second},
		"it takes only small writes": {mostBytes: 100, settle: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, part := newFixture(t, ""), sinktest.Part(1)
				try := func(mostBytes int64, upAt time.Time) (files int, _ error) {
					part.Session++
					w := sinktest.Open(f, f.sink, f.env, part).(*writer)
					defer w.Close()
					w.chain.place = proxied{w.chain.place, mostBytes, upAt, true}
					err := cmp.Or(w.Write(sinktest.Changes(slices.Repeat([]string{fillsAFile}, 100)...)), w.Flush(at("1")))
					return len(w.last.Files), err
				}
				upAt := time.Now().Add(outage.downFor)
				for range 8 {
					_, _ = try(outage.mostBytes, upAt)
				}
				time.Sleep(outage.settle)
				for range 10 {
					files, err := try(1<<20, upAt)
					if must(t, err); files == 1 {
						return
					}
				}
				t.Error("the files stay small")
			})
		})
	}
}

// trickle is a link that carries one piece of an object each second, in either direction.
type trickle struct{ object string }

const trickleBytes = 32 << 10

type trickling struct {
	ctx context.Context
	io.Reader
}

func (r trickling) Read(data []byte) (int, error) {
	time.Sleep(time.Second)
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(data[:min(len(data), trickleBytes)])
}

func (l *trickle) RoundTrip(request *http.Request) (*http.Response, error) {
	header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
	if request.Method == http.MethodGet {
		return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(trickling{request.Context(), strings.NewReader(l.object)})}, nil
	}
	data, err := io.ReadAll(trickling{request.Context(), request.Body})
	l.object = string(data)
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: http.NoBody}, err
}

func TestALargeMarkerPassesASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.New("bucket.invalid", &minio.Options{Region: "us-east-1", Secure: true, Transport: new(trickle), MaxRetries: 1})
		must(t, err)
		b, marker := &bucket{bucketConfig: &bucketConfig{name: "lake"}, client: client}, strings.Repeat("x", 100*trickleBytes)
		must(t, b.Create(t.Context(), "marker", []byte(marker)))
		if got, err := b.Read(t.Context(), "marker"); err != nil || string(got) != marker {
			t.Errorf("%d bytes came back, and %v", len(got), err)
		}
	})
}
