package files

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/test/awsmock"
)

func TestABucketIsAskedUnderTheAssumedRole(t *testing.T) {
	awsmock.Start(t)
	var asked atomic.Int32
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1); !strings.Contains(r.Header.Get("Authorization"), "Credential=machine-as-lake/") || r.Header.Get("X-Amz-Security-Token") == "" {
			t.Errorf("got %v", r.Header)
		}
		w.WriteHeader(http.StatusForbidden)
	}))
	defer bucket.Close()
	sink, env := sinktest.Parse(t, Parse, "s3://lake/kv?role-arn=lake&endpoint="+bucket.URL), destination.Environment{TempDir: t.TempDir()}
	sinktest.Fails(t, sinktest.Check(t, sink, env, sinktest.Source), "--sink-aws-role")
	env.AWSRole = true
	if sinktest.Fails(t, sinktest.Check(t, sink, env, sinktest.Source), "403"); asked.Load() == 0 {
		t.Error("the bucket was not asked")
	}
}
