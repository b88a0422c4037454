package control

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/util/codec"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
)

// These are the steps of Lightning, BR and IMPORT INTO that are no transactions.

// IngestMethod is served by placement.
const IngestMethod rpc.Method[Ingestion, rpc.None] = "Ingest"

// Ingestion is the request of Client.Ingest.
type Ingestion struct {
	CommitTS     uint64
	Keys, Values [][]byte
}

// Ingest puts rows in place as if they had committed at ts, which may be long past. The live feed does not have them.
func (c *Client) Ingest(ctx context.Context, ts uint64, rows map[string]string) error {
	request := Ingestion{CommitTS: ts}
	for key, value := range rows {
		request.Keys, request.Values = append(request.Keys, []byte(key)), append(request.Values, []byte(value))
	}
	_, err := IngestMethod.Call(ctx, c.conn, request)
	return err
}

// RegisterTask writes the key that a task keeps in PD's etcd until it ends. Its kind is "lightning", "restore" or "import-into".
func (c *Client) RegisterTask(ctx context.Context, kind string) (end func() error, _ error) {
	return c.keep(ctx, fmt.Sprintf("/tidb/brie/import/%s/%[1]s-%s", kind, rand.Text()), "")
}

// LabelRange stores the rule with which an import has PD leave some keys' shards where they are. The stand-in does not obey it.
func (c *Client) LabelRange(ctx context.Context, start, end []byte) (remove func() error, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	id := rand.Text()
	rule := fmt.Sprintf(`{"id":%q,"index":0,"labels":[{"key":"schedule","value":"deny","ttl":"5m0s","start_at":%q}],"rule_type":"key-range","data":[{"start_key":"%x","end_key":"%x"}]}`,
		id, time.Now().Format(time.UnixDate), codec.EncodeBytes(nil, start), codec.EncodeBytes(nil, end))
	return c.keep(ctx, fmt.Sprintf("/pd/%d/region_label/%s", status.ClusterID, id), rule)
}

func (c *Client) keep(ctx context.Context, key, value string) (remove func() error, _ error) {
	etcd := etcdserverpb.NewKVClient(c.conn)
	_, err := etcd.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value)})
	return func() error {
		_, err := etcd.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(key)})
		return err
	}, err
}
