package sinks

import (
	"bytes"
	"cmp"
	"encoding/json"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/writer"
)

// readersAreToldWhatToClear keeps a copy from each kind of sink, by the manual's rules, while keys are removed, divided anew and sought past.
func readersAreToldWhatToClear(t *testing.T, r *rig) {
	const params = "key-format=text&flush-interval=100ms"
	hook := startReceiver(r, direct)
	copies := map[string]func() map[string]string{"clear-hook": hook.copyOf, "clear-files": directory{r.fileDir}.copyOf}
	uris := map[string]string{"clear-hook": hook.uri("clear", params), "clear-files": directory{}.uri("clear", params)}
	if have(t, "kcat") {
		kafka := startKafka(r, direct)
		copies["clear-kafka"], uris["clear-kafka"] = kafka.copyOf, kafka.uri("clear", params)
	}
	names := slices.Collect(maps.Keys(copies))
	each := func(verb string, flags ...string) {
		for _, name := range names {
			r.run(append([]string{"subscription", verb, name}, flags...)...)
		}
	}
	want := map[string]string{}
	expect := func(step string) {
		t.Helper()
		r.awaitDelivery(names...)
		for name, copyOf := range copies {
			if got := copyOf(); !maps.Equal(got, want) {
				t.Errorf("after %s, %s gives %v, want %v", step, name, got, want)
			}
		}
	}
	for _, key := range []string{"clear/a1", "clear/a2", "clear/a3", "clear/a4", "clear/b1"} {
		r.put(key, "1")
		want[key] = "1"
	}
	for name, uri := range uris {
		r.run("subscription", "create", name, "--prefix", "clear/", "--sink", uri)
	}
	expect("the snapshot")

	each("change", "--remove-prefix", "clear/b", "--force")
	delete(want, "clear/b1")
	expect("a removal")

	each("change", "--parts", "2", "--force")
	for key := range want {
		r.put(key, "2")
		want[key] = "2"
	}
	expect("a change of parts")

	each("pause")
	for _, name := range names {
		r.awaitStopped(name)
	}
	must(writer.Delete(t.Context(), r.pd, []byte("clear/a1")))
	delete(want, "clear/a1")
	each("seek", "--to", "now", "--snapshot=rolling", "--force")
	each("resume")
	expect("a seek past a delete")
}

// table is a reader's copy.
type table map[string]string

func (t table) apply(r record) {
	t[string(r.key)] = string(r.value)
	if r.op == "delete" {
		delete(t, string(r.key))
	}
}

func (t table) clear(n notice) {
	for _, r := range n.Clear {
		maps.DeleteFunc(t, func(key, _ string) bool {
			inRange := key >= string(r.Start) && (len(r.End) == 0 || key < string(r.End))
			return inRange && (!r.Hashed || int(crc32.ChecksumIEEE([]byte(key))%uint32(n.Parts)) == n.Part)
		})
	}
}

func (rc *receiver) copyOf() map[string]string {
	rows := table{}
	for _, request := range rc.received("clear") {
		var b batch
		check(json.Unmarshal(request.body, &b))
		rows.clear(b.notice)
		for _, c := range b.Payload {
			rows.apply(c.record())
		}
	}
	return rows
}

func (b *brokers) copyOf() map[string]string {
	all := table{}
	for partition := range partitions {
		rows := table{}
		b.consume("clear", partition, func(m message) {
			if m.headers["op"] != "clear" {
				rows.apply(record{op: m.headers["op"], key: m.key, value: m.value})
				return
			}
			var n notice
			check(json.Unmarshal(m.value, &n))
			rows.clear(n)
		})
		maps.Copy(all, rows)
	}
	return all
}

func (d directory) copyOf() map[string]string {
	dir, rows := filepath.Join(d.path, "files", "clear"), table{}
	var markers []marker
	for _, part := range must(filepath.Glob(filepath.Join(dir, "part-*"))) {
		markers = append(markers, readMarkers(part)...)
	}
	slices.SortStableFunc(markers, func(a, b marker) int { return cmp.Compare(a.Session, b.Session) })
	for _, m := range markers {
		rows.clear(m.notice)
		for _, file := range m.Files {
			for line := range bytes.Lines(must(os.ReadFile(filepath.Join(dir, file.Path)))) {
				rows.apply(parseChange(line).record())
			}
		}
	}
	return rows
}
