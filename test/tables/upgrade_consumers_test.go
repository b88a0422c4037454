package tables

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// consumer keeps its copy while it is stopped, and starts again from the acknowledged position.
type consumer interface {
	start()
	stop()
}

// otherRelease ends the error with which upgraded pullers refuse the last release's clients and gateways.
const otherRelease = "from the pullers' release"

// consumersCopy applies each event as it comes.
type consumersCopy struct {
	t    *testing.T
	name string

	mu sync.Mutex
	jsonCopy
	watermark uint64
}

func newConsumersCopy(t *testing.T, name string) *consumersCopy {
	return &consumersCopy{t: t, name: name, jsonCopy: jsonCopy{t: t, tables: map[int64]*jsonTable{}}}
}

func (c *consumersCopy) copy() upgradeCopy {
	return upgradeCopy{
		watermark: func() uint64 {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.watermark
		},
		rows: func() []string {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.lines("")
		},
	}
}

func (c *consumersCopy) empty(ids []int64) {
	for _, table := range c.tables {
		maps.DeleteFunc(table.rows, func(_ string, row storedRow) bool { return slices.Contains(ids, cmp.Or(row.partition, table.Id)) })
	}
}

// commandConsumer is `fairfeed consume`, which is built on its own release's Go client.
type commandConsumer struct {
	*consumersCopy
	u          *upgrade
	flags      []string
	process    *proc.Process
	unfinished []byte
	complaints bytes.Buffer
}

func (u *upgrade) inCommand(flags ...string) opener {
	return func(name string) (string, upgradeCopy) {
		c := &commandConsumer{consumersCopy: newConsumersCopy(u.t, name), u: u, flags: flags}
		u.consumers = append(u.consumers, c)
		copied := c.copy()
		watermark := copied.watermark
		copied.watermark = func() uint64 {
			c.mustBeRunning()
			return watermark()
		}
		return "", copied
	}
}

func (c *commandConsumer) start() {
	args := []string{"consume", c.name, "--token", tokenOf(c.name), "--ack", "--take-over", "--json", "--watermarks"}
	cmd := exec.Command(c.u.program, append(args, c.flags...)...)
	cmd.Stdout, cmd.Stderr = c, &c.complaints
	process := must(proc.Start(cmd))
	c.process = process
	c.t.Cleanup(func() {
		process.Kill()
		<-process.Done()
	})
}

func (c *commandConsumer) mustBeRunning() {
	if !c.process.Running() {
		c.t.Fatalf("the consumer of %s has ended by itself: %s", c.name, &c.complaints)
	}
}

func (c *commandConsumer) stop() {
	if c.process.Running() || !strings.HasSuffix(c.complaints.String(), otherRelease+"\n") {
		c.mustBeRunning()
	}
	defer c.complaints.Reset()
	c.process.Terminate()
	<-c.process.Done()
}

func (c *commandConsumer) Write(output []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unfinished = append(c.unfinished, output...)
	whole := bytes.LastIndexByte(c.unfinished, '\n') + 1
	for line := range bytes.Lines(c.unfinished[:whole]) {
		mustHaveNoSecret(c.t, c.name, string(line))
		c.take(line)
	}
	c.unfinished = c.unfinished[whole:]
	return len(output), nil
}

func (c *commandConsumer) take(line []byte) {
	var event struct {
		jsonRow
		Type   string
		TS     uint64 `json:"ts,string"`
		Tables []json.RawMessage
		IDs    []string
	}
	must(0, json.Unmarshal(line, &event))
	switch event.Op = event.Type; event.Type {
	case "tables":
		c.alter(encoding.Schema{Tables: append([]json.RawMessage{}, event.Tables...)})
	case "schema_change":
		c.alter(encoding.Schema{Changes: event.Tables})
	case "clear_ids":
		for _, id := range event.IDs {
			c.empty([]int64{must(strconv.ParseInt(id, 10, 64))})
		}
	case "insert", "update", "delete", "snapshot":
		c.apply(event.jsonRow)
	case "watermark":
		c.watermark = event.TS
	}
}

// plainConsumer has only the generated stubs. It tries its servers in turn, and resumes from its last position.
type plainConsumer struct {
	*consumersCopy
	servers []fairfeedv1.FairfeedClient
	request *fairfeedv1.SubscribeRequest
	// schema waits for the rest of its list.
	schema  encoding.Schema
	cancel  context.CancelFunc
	reading sync.WaitGroup
}

func (u *upgrade) inPlainConsumer(addresses ...string) opener {
	return func(name string) (string, upgradeCopy) {
		c := &plainConsumer{consumersCopy: newConsumersCopy(u.t, name), cancel: func() {}}
		for _, address := range addresses {
			conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
			u.t.Cleanup(func() { _ = conn.Close() })
			c.servers = append(c.servers, fairfeedv1.NewFairfeedClient(conn))
		}
		u.consumers = append(u.consumers, c)
		u.t.Cleanup(c.stop)
		return "", c.copy()
	}
}

func (c *plainConsumer) start() {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(c.t.Context(), "authorization", "Bearer "+tokenOf(c.name)))
	c.cancel, c.request = cancel, &fairfeedv1.SubscribeRequest{Name: c.name}
	c.reading.Go(func() {
		for i := 0; ; i++ {
			err := c.read(ctx, c.servers[i%len(c.servers)])
			if ctx.Err() != nil {
				return
			}
			if status.Code(err) != codes.Unavailable && !strings.HasSuffix(err.Error(), otherRelease) {
				c.t.Errorf("the stream of %s has ended with %v", c.name, err)
				return
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func (c *plainConsumer) stop() {
	c.cancel()
	c.reading.Wait()
}

func (c *plainConsumer) read(ctx context.Context, server fairfeedv1.FairfeedClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := server.Subscribe(ctx, c.request)
	for acknowledged := time.Now(); err == nil; {
		var event *fairfeedv1.SubscribeResponse
		if event, err = stream.Recv(); err != nil {
			break
		}
		mustHaveNoSecret(c.t, c.name, string(must(proto.Marshal(event))))
		if c.take(event); event.GetCheckpoint() != nil && time.Since(acknowledged) > time.Second {
			acknowledged = time.Now()
			_, err = server.Ack(ctx, &fairfeedv1.AckRequest{Name: c.name, Position: c.request.Position})
		}
	}
	return err
}

func asJSON[M proto.Message](list []json.RawMessage, messages []M) []json.RawMessage {
	for _, m := range messages {
		list = append(list, must(protojson.Marshal(m)))
	}
	return list
}

func (c *plainConsumer) take(response *fairfeedv1.SubscribeResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch event := response.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Opened:
		c.request.Session, c.schema = event.Opened.Session, encoding.Schema{}
	case *fairfeedv1.SubscribeResponse_Tables:
		c.schema.Tables = asJSON(append([]json.RawMessage{}, c.schema.Tables...), event.Tables.Tables)
		c.alterUnless(event.Tables.More)
	case *fairfeedv1.SubscribeResponse_SchemaChange:
		c.schema.Changes = asJSON(c.schema.Changes, event.SchemaChange.Tables)
		c.alterUnless(event.SchemaChange.More)
	case *fairfeedv1.SubscribeResponse_Clear:
		c.empty(event.Clear.Ids)
	case *fairfeedv1.SubscribeResponse_Rows:
		for _, row := range event.Rows.Rows {
			c.apply(c.asJSONRow(row))
		}
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		c.watermark = max(c.watermark, event.Checkpoint.Watermark)
		c.request.Position, c.request.LastWatermark = event.Checkpoint.Position, c.watermark
	}
}

func (c *plainConsumer) alterUnless(more bool) {
	if !more {
		c.alter(c.schema)
		c.schema = encoding.Schema{}
	}
}

func (c *plainConsumer) asJSONRow(row *fairfeedv1.Row) jsonRow {
	table := c.tables[row.TableId]
	if table == nil || len(table.Columns) != len(row.Values) {
		return jsonRow{Table: fmt.Sprint(row.TableId)}
	}
	cells := map[string]json.RawMessage{}
	for i, value := range row.Values {
		cells[table.Columns[i].Name] = must(json.Marshal(textOf(value)))
	}
	return jsonRow{
		Op: strings.ToLower(row.Op.String()), Database: table.Database, Table: table.Name,
		TableID: table.Id, PartitionID: row.PartitionId, Key: row.Key, Row: cells,
	}
}
