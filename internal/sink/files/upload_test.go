package files

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// fakeBucket is as much of S3 as a writer uses.
type fakeBucket struct {
	mu      sync.Mutex
	objects map[string][]byte
	// fault returns the status of a write that is to fail, and whether it is stored all the same.
	fault func(name string, size int) (status int, stored bool)
}

func (b *fakeBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	fail := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>in its own words</Message></Error>", code)
	}
	name := strings.TrimPrefix(r.URL.Path, "/lake/")
	switch stored, exists := b.objects[name]; {
	case r.Method == http.MethodDelete:
		delete(b.objects, name)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") != "":
		fail(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		status, kept := b.fault(name, len(body))
		if status == 0 || kept {
			b.objects[name] = body
		}
		if status != 0 {
			fail(status, "Fault")
		}
	case name == "":
		prefix, found := r.URL.Query().Get("prefix"), map[string]bool{}
		for key := range b.objects {
			if rest, ok := strings.CutPrefix(key, prefix); ok {
				found["<Contents><Key>"+prefix+strings.Split(rest, "/")[0]+"</Key></Contents>"] = true
			}
		}
		fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", strings.Join(slices.Collect(maps.Keys(found)), ""))
	case exists:
		http.ServeContent(w, r, name, time.Now(), bytes.NewReader(stored))
	default:
		fail(http.StatusNotFound, "NoSuchKey")
	}
}

func bucketFixture(t *testing.T, params string, fault func(name string, size int) (int, bool)) fixture {
	t.Parallel()
	server := httptest.NewTLSServer(&fakeBucket{objects: map[string][]byte{}, fault: fault})
	t.Cleanup(server.Close)
	env := sinktest.Environment(t, map[string]string{"ca": sinktest.Authority(server), "key": "key"})
	uri := "s3://lake/kv?access-key=secret:key&secret-access-key=secret:key&ca=secret:ca&endpoint=" + server.URL + params
	return fixture{t, env, sinktest.Parse(t, Parse, uri).(*files)}
}

func TestAWriterOutlastsWhatABucketAsksItToRepeat(t *testing.T) {
	for name, c := range map[string]struct {
		ending        string
		status, times int
		stored        bool
	}{
		"throttling":            {".ndjson", http.StatusTooManyRequests, requestTries + 1, false},
		"a request's timeout":   {".ndjson", http.StatusRequestTimeout, requestTries + 1, false},
		"a conflict":            {"1.json", http.StatusConflict, 2, false},
		"a marker's lost reply": {"1.json", http.StatusBadGateway, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := bucketFixture(t, "", func(name string, _ int) (int, bool) {
				if !strings.HasSuffix(name, c.ending) || c.times == 0 {
					return 0, false
				}
				c.times--
				return c.status, c.stored
			})
			must(t, deliver(f.open(1), "1"))
			if last := f.open(2).found; last.Sequence != 1 || len(last.Files) != 1 {
				t.Errorf("the chain ends with %+v", last)
			}
		})
	}
}

func TestFilesFitALimitHoweverTheBucketShowsIt(t *testing.T) {
	const limit = 20 << 10
	noise := func(size int) []byte {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
		return data
	}
	for _, format := range []string{ndjsonFormat, parquetFormat} {
		for status, refused := range map[int][]string{http.StatusRequestEntityTooLarge: {"large"}, http.StatusForbidden: nil} {
			t.Run(fmt.Sprint(format, status), func(t *testing.T) {
				f := bucketFixture(t, "&format="+format, func(_ string, size int) (int, bool) {
					if size > limit {
						return status, false
					}
					return 0, false
				})
				var rows []change.Change
				for i := range 100 {
					rows = append(rows, change.Change{Key: []byte("k"), Value: noise(1000 + i)})
				}
				if refused != nil {
					rows = slices.Insert(rows, 50, change.Change{Key: []byte("large"), Value: noise(2 * limit)}, change.Change{Key: []byte("mended"), PreviousValue: noise(2 * limit)})
				}
				part := sinktest.Part(0)
				for part.PreviousValues = true; part.Session < 15; part.Session++ {
					passed := sinktest.PassRefused(&part)
					w := sinktest.Open(t, f.sink, f.env, part).(*writer)
					err := w.Write(slices.Values(rows))
					if err == nil {
						err = w.Flush(at("1"))
					}
					if err != nil {
						sinktest.Fails(t, err, fmt.Sprint(status, " Fault: in its own words"))
						continue
					}
					count := len(w.last.LeftOut)
					for _, file := range w.last.Files {
						count += int(file.Rows)
					}
					if count != len(rows) || !slices.Equal(passed(), refused) {
						t.Errorf("the marker has %d rows, and %q were refused", count, passed())
					}
					return
				}
				t.Error("the files never fit")
			})
		}
	}
}
