package tables

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/util/codec"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

// The tables of an importer's store. Each has one index, and only busy has a row at first.
const (
	mysql                    = 3
	jobs, busy, idle, target = 4, 11, 12, 13
)

// importer plays TiDB and its tools on a store whose pullers it can kill.
type importer struct {
	testing.TB
	*lab
	control   *control.Client
	processes []*proc.Process
	logs      [2]string
}

func startImporter(t *testing.T) *importer {
	t.Parallel()
	store := storetest.Start(t, "store.initial_setup_ms=5", "store.history_retention_s=600")
	im := &importer{TB: t, lab: &lab{pd: store.Placement.Address, pullers: []string{proc.NewAddress(), proc.NewAddress()}}, control: store.Control}
	im.api, im.store = must(client.New(client.Config{Addrs: im.pullers})), must(txnkv.NewClient([]string{im.pd}))
	t.Cleanup(func() { _, _ = im.api.Close(), im.store.Close() })
	check(t, im.control.SplitTables(t.Context(), jobs, busy, target, target+1))
	im.processes = make([]*proc.Process, len(im.pullers))
	im.startPullers(0, 1)
	return im
}

func startTiDB(t *testing.T) *importer { return startImporter(t).withTables() }

func (im *importer) withTables() *importer {
	for id, name := range map[int]string{shop: "shop", mysql: "mysql"} {
		im.commit(metaKey("DBs", fmt.Sprint("DB:", id)), fmt.Sprintf(`{"id":%d,"db_name":{"O":%q},"state":5}`, id, name))
	}
	im.create(busy, "busy")
	im.create(idle, "idle")
	im.create(target, "target")
	im.commit(rowKey([2]int64{busy, 1}), "\x00")
	return im
}

// startPullers gives them empty disks.
func (im *importer) startPullers(numbers ...int) {
	for _, n := range numbers {
		dir := im.TempDir()
		cmd, log := exec.Command(filepath.Join(bin, "fairfeed"), "serve", "--pd", im.pd, "--listen", im.pullers[n], "--data-dir", dir), filepath.Join(im.TempDir(), "log")
		cmd.Env = []string{"GOMAXPROCS=2"}
		process := must(proc.StartLogged(cmd, log))
		im.processes[n], im.logs[n] = process, log
		im.Cleanup(func() {
			if process.Kill(); im.Failed() {
				im.Log(proc.LogTail(log))
			}
		})
	}
	im.await("the pullers", func() bool {
		_, err := im.api.ListSubscriptions(im.Context(), new(fairfeedv1.ListSubscriptionsRequest))
		return err == nil
	})
}

func (im *importer) killPullers(numbers ...int) {
	for _, n := range numbers {
		im.processes[n].Kill()
	}
}

func (im *importer) await(what string, done func() bool) {
	im.Helper()
	for deadline := time.Now().Add(patience / 3); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) || im.Failed() {
			im.Fatal("gave up waiting for ", what)
		}
	}
}

// awaitWitnesses returns once the pullers can prove that a later import leaves busy alone.
func (im *importer) awaitWitnesses() {
	for _, log := range im.logs[:len(im.processes)] {
		im.await("a look at the tables", func() bool { return strings.Contains(string(must(os.ReadFile(log))), "knows which tables have rows") })
	}
}

func (im *importer) now() uint64 { return must(im.store.GetTimestamp(im.Context())) }

// commit takes keys and values. An empty value deletes.
func (im *importer) commit(pairs ...string) uint64 {
	txn := must(im.store.Begin())
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] == "" {
			check(im, txn.Delete([]byte(pair[0])))
		} else {
			check(im, txn.Set([]byte(pair[0]), []byte(pair[1])))
		}
	}
	check(im, txn.Commit(im.Context()))
	return transaction.TxnProbe{KVTxn: txn}.GetCommitTS()
}

func (im *importer) giveOut(lastID int64) {
	im.commit(string(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("NextGlobalID")), 's')), fmt.Sprint(lastID))
}

func (im *importer) create(id int64, name string) uint64 {
	im.giveOut(id)
	return im.define(id, name, "")
}

func (im *importer) define(id int64, name, more string) uint64 {
	return im.commit(definitionOf(id, name, more))
}

// definitionOf's more comes last, and so overrides the other fields.
func definitionOf(id int64, name, more string) (key, value string) {
	return metaKey(fmt.Sprint("DB:", shop), fmt.Sprint("Table:", id)), fmt.Sprintf(`{"id":%d,"name":{"O":%q},"state":5,"pk_is_handle":true,
		"cols":[{"id":1,"name":{"O":"id"},"state":5,"type":{"Tp":8,"Flag":3}}],"index_info":[{"id":1,"state":5}]%s}`, id, name, more)
}

func (im *importer) defineJobs() {
	im.commit(metaKey(fmt.Sprint("DB:", mysql), fmt.Sprint("Table:", jobs)), fmt.Sprintf(`{"id":%d,"name":{"O":"tidb_import_jobs"},"state":5,"pk_is_handle":true,"cols":[
		{"id":1,"name":{"O":"id"},"state":5,"type":{"Tp":8,"Flag":3}},
		{"id":8,"offset":1,"name":{"O":"table_id"},"state":5,"type":{"Tp":8}},
		{"id":12,"offset":2,"name":{"O":"status"},"state":5,"type":{"Tp":15}}]}`, jobs))
}

func (im *importer) writeJob(status string) uint64 {
	row := binary.AppendVarint([]byte{8, 2 * 8, 8}, target)
	row = append(binary.AppendVarint(append(row, 8, 2*12, 2), int64(len(status))), status...)
	return im.commit(rowKey([2]int64{jobs, 7}), string(row))
}

func tableKeys(id int64) string { return rowsOf(id)[:9] }

func indexKey(table, index, row int64) string {
	return string(codec.EncodeInt(codec.EncodeInt([]byte(tableKeys(table)+"_i"), index), row))
}

// keysOfRows returns the rows and their entries in the index.
func keysOfRows(table int64, rows ...int64) map[string]string {
	stored := make(map[string]string)
	for _, row := range rows {
		stored[rowKey([2]int64{table, row})], stored[indexKey(table, 1, row)] = "\x00", "0"
	}
	return stored
}

func (im *importer) ingest(ts uint64, table int64, rows ...int64) {
	check(im, im.control.Ingest(im.Context(), ts, keysOfRows(table, rows...)))
}

func (im *importer) label(prefix string) (remove func() error) {
	return must(im.control.LabelRange(im.Context(), []byte(prefix), []byte(prefix+"\xff")))
}

// follower keeps a copy of one subscription, of either kind.
type follower struct {
	*importer
	name string
	raw  bool
	stop func()

	mu         sync.Mutex
	keys       *rawCopy
	tables     replica
	position   uint64
	waitingFor string
	// refills counts the clears and schema changes after its first watermark that took rows away.
	refills int
}

// follow returns a follower of a table by name, and one of its keys. Both are live.
func (im *importer) follow(id int64, name string) []*follower {
	return []*follower{
		im.subscribe(&fairfeedv1.SubscriptionSpec{Name: name, Tables: []string{"shop." + name}}).passes(im.now()),
		im.subscribe(&fairfeedv1.SubscriptionSpec{Name: name + "-keys", Prefixes: [][]byte{[]byte(tableKeys(id))}}).passes(im.now()),
	}
}

func (im *importer) subscribe(spec *fairfeedv1.SubscriptionSpec) *follower {
	must(im.api.CreateSubscription(im.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec, SqlKeysOnly: true}))
	f := &follower{importer: im, name: spec.Name, raw: len(spec.Tables) == 0, keys: newRawCopy()}
	f.start()
	return f
}

func (f *follower) start() {
	ctx, cancel := context.WithCancel(f.Context())
	stream := must(f.api.Subscribe(ctx, f.name, client.Options{LastWatermark: 1}))
	var reading sync.WaitGroup
	f.stop = sync.OnceFunc(func() {
		if ctx.Err() == nil {
			check(f, stream.Flush(ctx))
		}
		cancel()
		reading.Wait()
		stream.Close()
	})
	f.Cleanup(f.stop)
	reading.Go(func() {
		var err error
		for err == nil {
			var event client.Event
			if event, err = stream.Next(ctx); err == nil {
				err = f.handle(event)
			}
			if event.Kind == client.Checkpoint {
				stream.Ack(event.Position)
			}
		}
		if ctx.Err() == nil {
			f.Errorf("%s: %v", f.name, err)
		}
	})
}

func (f *follower) handle(event client.Event) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case event.Kind == client.Checkpoint:
		f.position = event.TS
	case event.Kind == client.Heartbeat:
		f.waitingFor = event.WaitingFor
	case len(f.seen()) > 0 && (event.Kind == client.Clear || slices.ContainsFunc(event.TableChanges, (*fairfeedv1.TableChange).GetEmptied)):
		f.refills++
	}
	if f.raw {
		return f.keys.handle(event)
	}
	return f.tables.handle(event)
}

func (f *follower) seen() []state { return slices.Concat(f.keys.seen, f.tables.seen) }

func (f *follower) until(what string, done func() bool) {
	f.Helper()
	f.await(f.name+" to "+what, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return done()
	})
}

func (f *follower) latest() state {
	seen := append([]state{{}}, f.seen()...)
	return seen[len(seen)-1]
}

// passes waits for a watermark above ts.
func (f *follower) passes(ts uint64) *follower {
	f.Helper()
	f.until("get a watermark", func() bool { return f.latest().ts > ts })
	return f
}

// isUndisturbed checks that its watermark goes on, and that it was never refilled.
func (f *follower) isUndisturbed() {
	f.Helper()
	f.passes(f.now()).until("keep its rows", func() bool { return f.refills == 0 })
}

// isHeld checks that its position goes on while its watermark stays below ts, and that it is told why.
func (f *follower) isHeld(ts uint64, why string) {
	f.Helper()
	now := f.now()
	f.until("wait for "+why, func() bool { return f.position > now && strings.Contains(f.waitingFor, why) || f.latest().ts >= ts })
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest().ts >= ts {
		f.Fatalf("%s has had a watermark during %s", f.name, why)
	}
}

// gets waits for a watermark at which the copy has just those rows of a table.
func (f *follower) gets(table int64, name string, rows ...int64) {
	f.Helper()
	want := name
	for _, row := range rows {
		want += fmt.Sprintf("\n%smap[id:%d]", name, row)
	}
	if f.raw {
		f.getsKeys(keysOfRows(table, rows...))
		return
	}
	f.getsText(want)
}

func (f *follower) getsKeys(sets ...map[string]string) {
	f.Helper()
	want := make(map[string]string)
	for _, set := range sets {
		maps.Copy(want, set)
	}
	f.getsText(fmt.Sprintf("%q", want))
}

func (f *follower) getsText(want string) {
	f.Helper()
	now := f.now()
	f.until("hold "+want, func() bool { return f.latest().ts > now && f.latest().text == want })
}
