package webhook

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestARetryReachesTheReceiverThatHasTakenTheAddress(t *testing.T) {
	var retired atomic.Value
	d := serve(t, "concurrency=1", func(w http.ResponseWriter, r *http.Request) {
		if retired.CompareAndSwap(nil, r.RemoteAddr); retired.Load() == r.RemoteAddr {
			http.Error(w, "retired", http.StatusServiceUnavailable)
		}
	})
	w := sinktest.Open(t, d, destination.Environment{}, sinktest.Part(1)).(*writer)
	_, err := w.try(emptyBatch(w.notice))
	sinktest.Fails(t, err, "503")
	_, err = w.try(emptyBatch(w.notice))
	must(t, err)
}

func TestAReceiversWordsAreShownButNoRowThatTheyEcho(t *testing.T) {
	t.Parallel()
	d := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		http.Error(w, fmt.Sprintf("the database\nis full: %s", body), http.StatusInternalServerError)
	})
	sinktest.Fails(t, sinktest.Check(t, d, destination.Environment{}, sinktest.Source), `500 Internal Server Error: "the database is full`)

	var w *writer
	part, reports := sinktest.Part(1), 0
	part.Report = func(err error) {
		if reports++; reports > 8 || strings.Contains(err.Error(), "database") {
			w.fail(err)
		}
	}
	w = sinktest.Open(t, d, destination.Environment{}, part).(*writer)
	err := cmp.Or(w.Write(sinktest.Changes("k=private")), w.Flush(destination.Checkpoint{}))
	if sinktest.Fails(t, err, "the database is full"); strings.Contains(fmt.Sprint(err), "private") {
		t.Errorf("%v has a row's value", err)
	}
}

func TestNoReplyIsQuotedThatEchoesASecret(t *testing.T) {
	e := endpoint{secrets: []string{"Basic " + base64.StdEncoding.EncodeToString([]byte("feed:opensesame")), "k=x%2By%2Bz", "/in/q7"}}
	for reply, want := range map[string]string{"wrong password opens...": "", "x+y+z is unknown": "", "no route to q7": "", "quota used up": "quota used up"} {
		if got := e.quotable([]byte(reply)); got != want {
			t.Errorf("%q is quoted as %q", reply, got)
		}
	}
}

func TestAClearOfLongKeysFitsAnyLimit(t *testing.T) {
	for _, code := range []int{http.StatusRequestEntityTooLarge, http.StatusForbidden} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			t.Parallel()
			var got atomic.Int32
			d := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); len(body) > 8<<10 {
					w.WriteHeader(code)
				} else {
					got.Add(int32(bytes.Count(body, []byte(`"start"`))))
				}
			})
			var ranges []keys.Range
			for i := range 40 {
				ranges = append(ranges, keys.Prefix(fmt.Appendf(nil, "%0300d/", i)))
			}
			w := sinktest.Open(t, d, destination.Environment{}, sinktest.Part(1)).(*writer)
			defer time.AfterFunc(time.Minute, func() { w.fail(errors.New("a minute has passed")) }).Stop()
			if must(t, w.Clear(keys.Share{Ranges: keys.NewSet(ranges...)}, 0)); got.Load() != 40 {
				t.Errorf("%d ranges came of 40", got.Load())
			}
		})
	}
}
