package sinks

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

func direct(address string) string { return address }

// TestOperating does what an operator would, on a quiet cluster whose one puller runs the sinks.
func TestOperating(t *testing.T) {
	t.Parallel()
	shared := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "pullers.memory_gib=4", "writes=[]"})
	for name, test := range map[string]func(*testing.T, *rig){
		"create says what is wrong":                    createSaysWhatIsWrong,
		"one broken try refuses nothing":               oneBrokenTryRefusesNothing,
		"a bad row stops the sink until it is mended":  badRowStopsTheSink,
		"a large row stops a Kafka sink":               largeRowStopsKafka,
		"another destination gets the rows":            anotherDestinationGetsTheRows,
		"a place keeps its shape, and gets no hole":    placeKeepsItsShape,
		"a place that is gone is noticed":              lostPlaceIsNoticed,
		"a refused row is passed, or is a dead letter": refusedRowIsPassed,
		"a late request does no harm":                  lateRequestDoesNoHarm,
		"failures are shown and secrets are not":       failuresAreShownAndSecretsAreNot,
		"readers are told what to clear":               readersAreToldWhatToClear,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := *shared
			r.TB, r.dir = t, t.TempDir()
			test(t, &r)
		})
	}
}

func (r *rig) put(key, value string) { must(writer.Put(r.Context(), r.pd, []byte(key), []byte(value))) }

func (r *rig) create(name, uri string, flags ...string) {
	r.Helper()
	r.run(append([]string{"subscription", "create", name, "--prefix", name + "/", "--sink", uri}, flags...)...)
}

func (r *rig) fails(want string, args ...string) {
	r.Helper()
	if out, err := r.try(args...); err == nil || !strings.Contains(out, want) {
		r.Errorf("fairfeed %s: got %v and %q, want a failure that says %q", strings.Join(args, " "), err, out, want)
	}
}

func (r *rig) awaitReason(name string, state fairfeedv1.Subscription_State, reason string) {
	r.Helper()
	r.awaitStatus("say "+reason, func(sub *fairfeedv1.Subscription) bool {
		return sub.State == state && strings.Contains(sub.StateReason, reason)
	}, name)
}

// expect compares a sink's only sequence, less its repeats, with some KEY=VALUE.
func (r *rig) expect(to destination, name string, want ...string) {
	r.Helper()
	var got []string
	to.read(name, func() func(record) {
		return func(r record) {
			if text := fmt.Sprintf("%s=%s", r.key, r.value); !slices.Contains(got, text) {
				got = append(got, text)
			}
		}
	})
	if !slices.Equal(got, want) {
		r.Errorf("%s holds %.50q, want %.50q", name, got, want)
	}
}

func createSaysWhatIsWrong(t *testing.T, r *rig) {
	down := startReceiver(r, direct)
	down.fail()
	closed := must(net.Listen("tcp", proc.NewAddress()))
	check(closed.Close())
	wrong := map[string]string{
		down.uri("refused", ""):                             "answered",
		"http://" + closed.Addr().String():                  "connection refused",
		"kafka://" + closed.Addr().String() + "/refused":    "connection refused",
		down.uri("refused", "authorization=secret:missing"): "not a file in",
		down.uri("refused", "authorization=Bearer+hunter2"): "must be secret:NAME",
		"file://" + t.TempDir():                             "outside",
		"file:refused?format=csv":                           "ndjson, parquet",
	}
	if have(t, "minio") {
		s3 := startMinIO(r, direct).uri("refused", "")
		wrong[strings.Replace(s3, bucketName, "missing", 1)] = "bucket does not exist"
		wrong[strings.Replace(s3, "secret:s3-password", "secret:s3-user", 1)] = "signature"
	}
	for uri, want := range wrong {
		r.fails(want, "subscription", "create", "refused", "--prefix", "refused/", "--sink", uri)
	}
	r.fails("has room for", "subscription", "create", "refused", "--prefix", "k", "--parts", "100", "--sink", "file:refused")
	r.fails("no subscription", "subscription", "describe", "refused")
}

// A destination hangs up on a process that is frozen during its try.
func oneBrokenTryRefusesNothing(_ *testing.T, r *rig) {
	first, second := startReceiver(r, direct), startReceiver(r, direct)
	first.hangUp.Store(true)
	r.create("broken", first.uri("broken", ""))
	second.hangUp.Store(true)
	r.run("subscription", "update", "broken", "--sink", second.uri("broken", ""))
}

func badRowStopsTheSink(_ *testing.T, r *rig) {
	hook := startReceiver(r, direct)
	r.create("bad", hook.uri("bad-json", "value-format=json"))
	r.put("bad/1", "not JSON")
	r.awaitReason("bad", fairfeedv1.Subscription_FAILED, `key "bad/1"`)
	r.run("subscription", "update", "bad", "--sink", hook.uri("bad", "key-format=text"))
	r.awaitDelivery("bad")
	r.expect(hook, "bad", "bad/1=not JSON")
}

func largeRowStopsKafka(t *testing.T, r *rig) {
	testtool.Find(t, "kcat")
	kafka, large := startKafka(r, direct), strings.Repeat("x", 5000)
	r.create("large", kafka.uri("large", "max-message-bytes=4096"), "--start", "now")
	r.put("large/1", large)
	r.put("large/1", "small")
	r.awaitReason("large", fairfeedv1.Subscription_FAILED, `key "large/1"`)
	stopped := r.describe("large").Parts[0].Sink.LastErrorTime.AsTime()
	r.run("subscription", "resume", "large")
	r.awaitStatus("try again", anyPart(func(s *fairfeedv1.SinkStatus) bool { return s.LastErrorTime.AsTime().After(stopped) }), "large")
	r.expect(kafka, "large")
	r.run("subscription", "update", "large", "--sink", kafka.uri("large", ""))
	r.awaitDelivery("large")
	r.expect(kafka, "large", "large/1="+large, "large/1=small")
}

func failuresAreShownAndSecretsAreNot(t *testing.T, r *rig) {
	hook := startReceiver(r, direct)
	r.create("shown", hook.uri("shown", "authorization="+r.secret("bearer", "Bearer hunter2")+"&query="+r.secret("query", "token=hunter2")), "--start", "now")
	withSecretPath := hook.uri("shown", "authorization=secret:bearer&query=secret:query&path="+r.secret("path", "/hunter2"))
	r.run("subscription", "update", "shown", "--sink", strings.Replace(withSecretPath, "/shown?", "/?", 1))
	heal := hook.fail()
	r.put("shown/1", "a")
	r.awaitReason("shown", fairfeedv1.Subscription_RUNNING, "the sink is retrying: "+hook.address+" answered")
	r.await("the metric", func() bool {
		return strings.Contains(get("http://"+r.server+"/metrics"), `fairfeed_sink_parts{state="retrying",subscription="shown"} 1`)
	})

	etcd := must(clientv3.New(clientv3.Config{Endpoints: []string{r.pd}, Context: context.WithoutCancel(t.Context())}))
	defer etcd.Close()
	for where, shown := range map[string][2]string{
		"describe": {r.run("subscription", "describe", "shown"), "answered"},
		"the page": {get("http://" + r.server + "/?subscription=shown"), "answered"},
		"metrics":  {get("http://" + r.server + "/metrics"), `fairfeed_sink_lag_seconds{subscription="shown"}`},
		"export":   {r.run("subscription", "export"), "secret:bearer"},
		"etcd":     {fmt.Sprint(must(etcd.Get(t.Context(), "/fairfeed/", clientv3.WithPrefix())).Kvs), "secret:bearer"},
		"the log":  {string(must(os.ReadFile(filepath.Join(r.labDir, "puller-0.log")))), "a sink failed"},
	} {
		if text, want := shown[0], shown[1]; !strings.Contains(text, want) || strings.Contains(text, "hunter2") || strings.Contains(text, signingSecret[6:]) {
			t.Errorf("%s lacks %q, or holds a secret:\n%.3000s", where, want, text)
		}
	}
	heal()
	r.awaitDelivery("shown")
	r.awaitStatus("recover, and remember", anyPart(func(s *fairfeedv1.SinkStatus) bool {
		return s.State == fairfeedv1.SinkStatus_DELIVERING && s.LastError != ""
	}), "shown")
}
