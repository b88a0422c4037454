package sinks

import (
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

const patiently = "--timeout=5m"

func TestVerifyPassesOverProcessesThatCannotReadTheCopy(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	r.addHost("--sinks=only")
	r.put("unmounted/1", "a")
	r.create("unmounted", directory{r.fileDir}.uri("unmounted", "flush-interval=200ms"))
	r.awaitDelivery("unmounted")
	r.fileDir = t.TempDir()
	for range 3 {
		r.addHost("--sinks=only")
	}
	for range 4 { // Each asks the processes in a random order.
		r.run("subscription", "verify", "unmounted", patiently)
	}
}

// A seek past some changes leaves a copy wrong in every way.
func TestVerifyFindsAndMendsWhatASeekHasSkipped(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	r.addHost("--sinks=only")
	files := directory{r.fileDir}
	uris := map[string]string{
		"raw":      files.uri("raw", "flush-interval=200ms"),
		"json":     files.uri("json", "flush-interval=200ms&key-format=json&value-format=json&protocol=debezium"),
		"schemas":  files.uri("schemas", "flush-interval=200ms&value-format=text&protocol=debezium&schemas=true"),
		"columnar": files.uri("columnar", "flush-interval=200ms&format=parquet&key-format=base64"),
	}
	if db := startPostgres(r, direct); db != nil {
		uris["bytea"], uris["jsonb"] = db.uri("bytes", ""), db.uri("documents", "key-format=json&value-format=json")
	}
	if have(t, "minio") {
		uris["bucket"] = startMinIO(r, direct).uri("bucket", "flush-interval=200ms&format=parquet")
	}
	each := func(verb string, flags ...string) {
		for name := range uris {
			r.run(append([]string{"subscription", verb, name, patiently}, flags...)...)
		}
	}
	for _, key := range []string{"[1]", "[ 2]", "[3]"} {
		r.put(key, `{"bb": 1e2, "a": "\u00e9"}`)
	}
	for name, uri := range uris {
		r.run("subscription", "create", name, "--prefix", "[", "--parts", "2", "--sink", uri)
	}
	names := slices.Collect(maps.Keys(uris))
	r.awaitDelivery(names...)
	each("verify")
	each("pause")
	r.awaitStatus("have no runner", func(sub *fairfeedv1.Subscription) bool {
		return !anyPart(func(s *fairfeedv1.SinkStatus) bool { return s.Runner != "" })(sub)
	}, names...)
	must(writer.Delete(r.Context(), r.pd, []byte("[1]")))
	r.put("[ 2]", `{"bb": 101, "a": "\u00e9"}`)
	r.put("[4]", "4")
	each("seek", "--to", "now", "--force")
	r.fails("resume it first", "subscription", "verify", "raw", patiently)
	each("resume")
	r.awaitDelivery(names...)
	listed := regexp.MustCompile(`(?m)^changed +\[ 2]\nextra +\[1]\nmissing +\[4]\nAs of .* 3 rows in the store, 3 in the copy`)
	for name := range uris {
		if out, err := r.try("subscription", "verify", name, patiently); err == nil || err.Error() != "exit status 1" || !listed.MatchString(out) {
			t.Errorf("%s gives %v and:\n%s", name, err, out)
		}
	}
	before := len(must(filepath.Glob(r.fileDir + "/files/raw/part-*/*/*.ndjson")))
	each("verify", "--repair")

	paths, rows := must(filepath.Glob(r.fileDir+"/files/raw/part-*/*/*.ndjson")), 0
	for _, path := range paths {
		rows += strings.Count(string(must(os.ReadFile(path))), `"key":"WzNd"`)
	}
	if len(paths) == before || rows != 1 {
		t.Errorf("the repair added %d files, and the row that was right is there %d times", len(paths)-before, rows)
	}
	check(os.WriteFile(paths[0], []byte("{"), 0o600))
	r.fails("no row of this sink, on line 1", "subscription", "verify", "raw", patiently)
	check(os.Remove(paths[0]))
	r.fails(".ndjson is missing", "subscription", "verify", "raw", patiently)
	check(os.Remove(r.fileDir + "/files/json/part-0/000000000/000000000001.json"))
	r.fails("000000000001.json is missing", "subscription", "verify", "json", patiently)
	r.run("subscription", "create", "plain", "--prefix", "[")
	r.fails("MySQL, PostgreSQL or files", "subscription", "verify", "plain", patiently)

	gateway := proc.NewAddress()
	r.spawn("gateway", nil, filepath.Join(bin, "fairfeed"), "gateway", "--server", r.server, "--listen", gateway)
	r.await("the gateway answers", func() bool { return strings.Contains(get("http://"+gateway+"/v1/subscriptions"), "columnar") })
	reply, err := http.Post("http://"+gateway+"/v1/subscriptions/columnar/verify", "application/json", nil)
	check(err)
	defer reply.Body.Close()
	if text := must(io.ReadAll(reply.Body)); !regexp.MustCompile(`"done": ?true, ?"equal": ?true`).Match(text) {
		t.Errorf("HTTP gives %s", text)
	}
}
