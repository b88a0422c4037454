package tables

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

func (l *lab) startGateway(t *testing.T) (address string) {
	address = proc.NewAddress()
	cmd := exec.Command(filepath.Join(bin, "fairfeed"), "gateway", "--server", l.pullers[0], "--listen", address, "--data-dir", t.TempDir())
	process := must(proc.StartLogged(cmd, filepath.Join(t.TempDir(), "gateway.log")))
	t.Cleanup(func() {
		process.Terminate()
		<-process.Done()
	})
	l.expect(t, "until curl -sf "+address+"/readyz; do sleep 0.1; done")
	return address
}

func plainConn(t *testing.T, address string) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestEveryInterfaceHasWholeTransactionsAcrossTables(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	lab := startLab(t)
	source := newSource(t, lab.store, 1)
	for _, name := range []string{"credits", "debits"} {
		source.tables = append(source.tables, &table{id: source.newID(), database: shop, name: name, columns: []int64{3}, rows: make(map[[2]int64]map[int64]int64)})
	}
	transfer := func(rows, amount int64) {
		for _, table := range source.tables {
			for id := range rows {
				source.put(table, [2]int64{table.id, id}, map[int64]int64{3: amount})
			}
		}
		source.commit()
	}
	transfer(1, 0)
	lab.expect(t, `fairfeed subscription create bank --table 'shop.*'; fairfeed subscription create raw --prefix t --sql-keys-only --snapshot=no`)
	for amount := range int64(3) {
		transfer(1, amount+1)
	}

	const kinds, one = ` | cut -f3 | grep -v table | xargs`, "begin update update commit"
	lab.expect(t, `fairfeed consume bank --transactions --until now`+kinds, "snapshot snapshot "+one+" "+one+" "+one+"\n")
	lab.expect(t, `fairfeed consume bank --table-order --until now | grep -c update`, "6\n")
	lab.expect(t, `fairfeed consume bank --table-order --transactions 2>&1 || true`, "gains nothing")
	for _, puller := range lab.pullers { // One of them gets the updates from the other, without their old rows.
		lab.expect(t, `fairfeed consume bank --transactions --until now --gateway --server `+puller+kinds, one+" "+one+" "+one+"\n")
	}
	lab.expect(t, `fairfeed consume raw --transactions -n 1`+kinds, "begin put put commit\n")
	lab.expect(t, `fairfeed consume raw --transactions -n 1 --json`, `{"type":"begin"`, `"start_ts"`, `"put"`, `"put"`, `{"type":"commit"`)
	lab.expect(t, `curl -sN "$FAIRFEED_SERVER/v1/subscriptions/raw/events?transactions=true" | sed /transactions/q`, `{"transactions":[{"changes":[{"key"`, `"more":false`)
	lab.expect(t, `for n in 3 1; do fairfeed consume raw --transactions --ack -n $n --until now 2> >(grep -v "^Waiting for" >&2) | tail -3`+kinds+`; done`, "put put commit\nput put commit\n")

	for id := range int64(1000) {
		source.tables[0].columns = append(source.tables[0].columns, 100+id)
	}
	source.commit()
	transfer(300, 4) // Its rows are now so wide that it takes several events.
	const want = "2x1 2x2 2x3 600x4"
	for _, address := range []string{lab.pullers[0], lab.startGateway(t)} {
		if got := readTransactions(t, address); got != want {
			t.Errorf("over gRPC from %s: got %s, want %s", address, got, want)
		}
	}
	stream := must(lab.api.Subscribe(t.Context(), "bank", client.Options{Peek: true}))
	defer stream.Close()
	batches := stream.Batches(client.BatchOptions{MemoryBytes: 4 << 10, Disk: client.NewDisk(t.TempDir(), 1<<30)})
	defer batches.Close()
	var got []string
	for len(got) < 4 {
		for txn, err := range must(batches.Next(t.Context())).Transactions() {
			check(t, err)
			var rows, sum int64
			for row, err := range txn.Rows() {
				check(t, err)
				rows, sum = rows+1, sum+row.Values[1].Int64()
			}
			if txn.StartTS != 0 {
				got = append(got, fmt.Sprint(rows, "x", sum/rows))
			}
		}
	}
	if strings.Join(got, " ") != want {
		t.Errorf("in Go: got %s, want %s", got, want)
	}
}

// readTransactions returns the number of rows and the amount of the first four.
func readTransactions(t *testing.T, address string) string {
	stream := must(fairfeedv1.NewFairfeedClient(plainConn(t, address)).Subscribe(t.Context(), &fairfeedv1.SubscribeRequest{Name: "bank", Peek: true, Transactions: true}))
	var got []string
	divided := false
	for rows, sum := int64(0), int64(0); len(got) < 4; {
		for _, txn := range must(stream.Recv()).GetTransactions().GetTransactions() {
			for _, row := range txn.Rows {
				rows, sum = rows+1, sum+row.Values[1].GetInt()
			}
			if divided = divided || txn.More; !txn.More {
				got, rows, sum = append(got, fmt.Sprint(rows, "x", sum/rows)), 0, 0
			}
		}
	}
	if !divided {
		t.Error("the last came in one event")
	}
	return strings.Join(got, " ")
}
