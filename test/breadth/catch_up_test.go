package breadth

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	backlog = "backlog"
	writeS  = 20
	// The log keeps 48 MiB in memory, which is about 350,000 of these changes.
	backlogScenario = `
duration_s: 60
store: {nodes: 3, shards: 1000, data: [{range: [0, 1000], rows_per_shard: 1000, value_bytes: [[100, 1]]}]}
pullers: {count: 1, cores: 4, memory_gib: 0.25, disk_gib: 4}
writes: [{id: shop, range: [0, 1000], changes_per_s: %d, zipf_s: 0}]
timeline: [{at_s: %d, do: set_write_rate, stream: shop, changes_per_s: 0}]
`
	spoolBytesPerRow = 320
)

// A reader takes rows changes from the backlog. The text that some readers get
// goes to spool, and is parsed only once the clock has stopped.
type reader func(ctx context.Context, r *rig, rows int, spool *bytes.Buffer) (parse func() digest)

// BenchmarkCatchUp reads one backlog from the log through each interface.
func BenchmarkCatchUp(b *testing.B) {
	for _, changes := range []int{1000, 1_000_000, 10_000_000} {
		b.Run(fmt.Sprint("changes=", changes), func(b *testing.B) {
			r := start(b, fmt.Sprintf(backlogScenario, changes/writeS, writeS))
			want := r.awaitBacklog(b)
			spool := new(bytes.Buffer)
			timed := func(read reader) func(*testing.B) {
				return func(b *testing.B) {
					for b.Loop() {
						spool.Reset()
						parse := read(b.Context(), r, want.rows, spool)
						b.StopTimer()
						if got := parse(); got != want {
							b.Fatalf("read %+v, and the store wrote %+v", got, want)
						}
						b.StartTimer()
					}
					b.ReportMetric(float64(want.rows*b.N)/b.Elapsed().Seconds(), "changes/s")
					b.ReportMetric(float64(r.puller(b).LogDiskBytes>>20), "MiB-on-disk")
				}
			}
			b.Run("client", timed(readClient))
			b.Run("grpc", timed(readGRPC))
			// Touched now, so that no reader pays for fresh pages.
			spool = bytes.NewBuffer(bytes.Repeat([]byte{1}, want.rows*spoolBytesPerRow))
			b.Run("http", timed(readHTTP))
			b.Run("consume", timed(readConsume))
		})
	}
}

// awaitBacklog makes a subscription that nobody acknowledges, and returns what it is owed once writes have stopped.
func (r *rig) awaitBacklog(b *testing.B) digest {
	from := r.create(b, &fairfeedv1.SubscriptionSpec{Name: backlog, Ranges: []*fairfeedv1.KeyRange{{}}, Start: fairfeedv1.SubscriptionSpec_NOW}).StartTs
	to := r.truth.Zero() + (writeS+1)*workload.Second
	await(b, "the last write", func() bool { return r.describe(b, backlog).ResolvedTs > to })
	return r.written(new(fairfeedv1.KeyRange), from, to)
}

func (d *digest) addResponse(response *fairfeedv1.SubscribeResponse) {
	for _, c := range response.GetChanges().GetChanges() {
		d.add(c.Key, c.CommitTs, c.Value)
	}
}

func readClient(ctx context.Context, r *rig, rows int, _ *bytes.Buffer) func() digest {
	stream := must(r.api.Subscribe(ctx, backlog, client.Options{Peek: true}))
	defer stream.Close()
	var got digest
	for got.rows < rows {
		for c := range must(stream.Next(ctx)).Changes() {
			got.add(c.Key, c.CommitTS, c.Value)
		}
	}
	return func() digest { return got }
}

func readGRPC(ctx context.Context, r *rig, rows int, _ *bytes.Buffer) func() digest {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := must(r.api.FairfeedClient.Subscribe(ctx, &fairfeedv1.SubscribeRequest{Name: backlog, Peek: true}))
	var got digest
	for got.rows < rows {
		got.addResponse(must(stream.Recv()))
	}
	return func() digest { return got }
}

func readHTTP(ctx context.Context, r *rig, rows int, spool *bytes.Buffer) func() digest {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.server+"/v1/subscriptions/"+backlog+"/events", nil))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	for lines := bufio.NewReaderSize(response.Body, 16<<20); rows > 0; {
		line := must(lines.ReadSlice('\n'))
		spool.Write(line)
		// Each change is an object, inside three others.
		if bytes.Contains(line[:min(len(line), 32)], []byte(`"changes"`)) {
			rows -= bytes.Count(line, []byte("{")) - 3
		}
	}
	return func() (got digest) {
		for line := range bytes.Lines(spool.Bytes()) {
			var envelope struct{ Result json.RawMessage }
			var event fairfeedv1.SubscribeResponse
			if json.Unmarshal(line, &envelope) == nil && protojson.Unmarshal(envelope.Result, &event) == nil {
				got.addResponse(&event)
			}
		}
		return got
	}
}

func readConsume(ctx context.Context, r *rig, rows int, spool *bytes.Buffer) func() digest {
	consume := exec.CommandContext(ctx, filepath.Join(*bin, "fairfeed"), "consume", backlog, "--server", r.server, "--json", "--num", fmt.Sprint(rows))
	consume.Stdout = spool // through a pipe
	if err := consume.Run(); err != nil {
		panic(err)
	}
	return func() (got digest) {
		for line := range bytes.Lines(spool.Bytes()) {
			var row struct {
				TS         uint64 `json:"ts,string"`
				Key, Value []byte
			}
			if json.Unmarshal(line, &row) == nil {
				got.add(row.Key, row.TS, row.Value)
			}
		}
		return got
	}
}
