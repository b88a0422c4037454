package tables

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// expect runs a script, whose output must have each of texts, in that order.
func (l *lab) expect(t testing.TB, script string, texts ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-e", "-c", script)
	cmd.Dir, cmd.Env = t.TempDir(), []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "FAIRFEED_SERVER=" + l.pullers[0]}
	output, err := cmd.CombinedOutput()
	rest, found := string(output), err == nil
	for i := 0; i < len(texts) && found; i++ {
		_, rest, found = strings.Cut(rest, texts[i])
	}
	if !found {
		t.Fatalf("%s\nprinted (error: %v):\n%s\nwant %q", script, err, output, texts)
	}
}

func TestEveryInterfaceHasTypedRows(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	lab := startLab(t)
	source := newSource(t, lab.store, 1)
	orders := &table{id: source.newID(), database: shop, name: "orders", columns: []int64{3}, rows: make(map[[2]int64]map[int64]int64)}
	source.tables = []*table{orders, {id: source.newID(), database: shop, name: "orders_tmp"}}
	source.put(orders, [2]int64{orders.id, 1}, map[int64]int64{3: 30})
	source.commit()
	lab.expect(t, `printf '\xef\xbb\xbf# billing\r\nshop.order*\r\n' >rules
		fairfeed subscription create billing --table @rules --table '-shop.orders_tmp*' --previous-values`, "shop.order*", "-shop.orders_tmp*")
	orders.columns = append(orders.columns, 4)
	source.commit()
	source.put(orders, [2]int64{orders.id, 1}, map[int64]int64{3: 31, 4: 41})
	source.commit()
	source.writes[rowKey([2]int64{orders.id, 1})] = ""
	source.commit()

	lab.expect(t, `fairfeed consume billing --until now | cut -f3-`, strings.Join([]string{
		"table\tshop.orders\tid BIGINT, c3 BIGINT",
		"snapshot\tshop.orders\t" + `{"id":1,"c3":30}`,
		"schema_change\tshop.orders\taltered\tid BIGINT, c3 BIGINT, c4 BIGINT",
		"update\tshop.orders\t" + `{"id":1,"c3":31,"c4":41}` + "\t" + `{"id":1,"c3":30,"c4":4}`,
		"delete\tshop.orders\t" + `{"id":1,"c3":31,"c4":41}`,
	}, "\n"))
	lab.expect(t, `fairfeed consume billing --until now --json --watermarks`,
		`"tables":[{"id":"11","database":"shop"`, `"ids":["11"]`, `"type":"schema_change"`, `"table":"orders"`, `"row":{"id":1,"c3":31,"c4":41},"previous_row":{`)
	lab.expect(t, `curl -sN "$FAIRFEED_SERVER/v1/subscriptions/billing/events?peek=true" | sed /DELETE/q | tr -d ' '`,
		`"name":"orders"`, `"op":"SNAPSHOT"`, `"schema_change"`, `"values":[{"int":"1"},{"int":"31"},{"int":"41"}],"previous_values":[{"int":"1"},{"int":"30"},{"int":"4"}]`)
	if got, want := readBatches(t, lab.api, "billing"), "tables cleared SNAPSHOT altered UPDATE DELETE"; got != want {
		t.Errorf("the batches had %q, want %q", got, want)
	}

	lab.expect(t, `for i in 1 2 3; do fairfeed consume billing --ack -n 1 | cut -f3; done`, "snapshot", "update", "delete")
	lab.expect(t, `fairfeed subscription export saved.json; fairfeed subscription delete billing --force; fairfeed subscription import saved.json
		fairfeed subscription change billing --rescan-table shop.orders --force
		fairfeed consume billing --until now --watermarks`, "Tables that match now:  1", "clear_ids\t11")
	tmp := source.tables[1]
	source.put(orders, [2]int64{orders.id, 5}, nil)
	source.writes[rowKey([2]int64{tmp.id, 6})] = "\x00"
	source.commit()
	const read = `echo "<$(fairfeed consume billing --ack --until now | cut -f3,4 | grep -v '^clear\b' | xargs)>"; `
	lab.expect(t, read+`fairfeed subscription change billing --add-table shop.orders_tmp; `+read+read+
		`fairfeed subscription change billing --remove-table shop.orders --force; `+read+
		`fairfeed subscription change billing --add-table shop.orders; fairfeed subscription seek billing --to now --force; `+read,
		"<table shop.orders table shop.orders_tmp clear_ids 12 snapshot shop.orders_tmp>", "<table shop.orders table shop.orders_tmp>",
		"<table shop.orders_tmp>", "snapshot shop.orders ")
	lab.expect(t, `! fairfeed subscription change billing --add-prefix a`, "follows tables")
	lab.expect(t, `! fairfeed subscription create bad --table orders`, "DATABASE.TABLE")
	lab.expect(t, `printf 'name: bad\ntables:\n- shop.*\n- !shop.tmp\n' >bad.yaml; ! fairfeed subscription create --file bad.yaml`, "single quotes")

	source.writes[rowKey([2]int64{orders.id, 2})] = "\x08\x06\x02\x02a"
	source.commit()
	lab.expect(t, `! fairfeed consume billing --until now`, `table "shop"."orders", column "c3", key hex:74`)
}

// readBatches lists what the batches have, up to the first delete.
func readBatches(t *testing.T, api *client.Client, name string) string {
	stream := must(api.Subscribe(t.Context(), name, client.Options{Peek: true}))
	defer stream.Close()
	batches := stream.Batches(client.BatchOptions{})
	defer batches.Close()
	var words []string
	note := func(word string, count int) {
		if count > 0 {
			words = append(words, word)
		}
	}
	for {
		batch := must(batches.Next(t.Context()))
		note("tables", len(batch.Tables))
		note("cleared", len(batch.ClearedIDs))
		note("altered", len(batch.TableChanges))
		for row, err := range batch.Rows() {
			check(t, err)
			if note(row.Op.String(), len(row.Values)); row.Op == fairfeedv1.Row_DELETE {
				return strings.Join(words, " ")
			}
		}
	}
}

func TestEveryPartHearsOfEveryTable(t *testing.T) {
	im := startTiDB(t)
	im.expect(t, `fairfeed subscription create parts --table 'shop.*' --parts 2
		for part in 0 1; do fairfeed consume parts --part $part --until now; done`, "shop.busy", "shop.idle", "shop.target", "shop.busy", "shop.idle", "shop.target")
}
