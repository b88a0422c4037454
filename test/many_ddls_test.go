package test

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// definer commits TiDB's definitions, far faster than the SQL front could, for a puller of 128 MiB.
type definer struct {
	shell
	puller *job
	set    func(key []byte, definition any)
}

func newDefiner(t *testing.T) *definer {
	t.Parallel()
	pd, _ := startStoreBehind(t, 0, func(net.Listener, string) {})
	puller, address := startServer((&lab{bin: demo.bin}).shell(t), `fairfeed serve --pd `+pd+` --listen 127.0.0.1:0 --data-dir data --memory-limit 128MiB`)
	client, err := writer.Dial(t.Context(), pd)
	check(t, err)
	t.Cleanup(func() { _ = client.Close() })
	d := &definer{shell: (&lab{bin: demo.bin, server: address}).shell(t), puller: puller, set: func(key []byte, definition any) {
		value, err := json.Marshal(definition)
		check(t, err)
		txn, err := client.Begin()
		check(t, err)
		check(t, txn.Set(key, value))
		check(t, txn.Commit(t.Context()))
	}}
	d.set(tidbenc.DatabaseKey(2), tidbenc.Database{ID: 2, Name: tidbenc.NewName("shop"), State: tidbenc.StatePublic})
	return d
}

func (d *definer) define(id int64, name string, columns int) {
	table := tidbenc.Table{ID: id, Name: tidbenc.NewName(name), State: tidbenc.StatePublic}
	for i := range columns {
		table.Columns = append(table.Columns, tidbenc.Column{
			ID: int64(i + 1), Name: tidbenc.NewName(fmt.Sprint(name, i)), Offset: i, State: tidbenc.StatePublic, Type: tidbenc.FieldType{Tp: tidbenc.TypeBigInt},
		})
	}
	d.set(tidbenc.TableKey(2, id), table)
}

func TestChangesAndSeeksPassMoreDDLsThanFit(t *testing.T) {
	d := newDefiner(t)
	for i, name := range []string{"first", "added", "secret"} {
		d.define(int64(10+i), name, 2)
	}
	d.set(tidbenc.NextGlobalIDKey(), 12) // So a later table is known to be new.
	d.ok(`fairfeed subscription create changed --table shop.first --snapshot=no
		fairfeed subscription change changed --add-table shop.added
		fairfeed subscription create narrowed --table 'shop.*' --table '!shop.secret' --new-tables 'shop.w*' --snapshot=no`)
	for i := range 180 {
		d.define(20, "wide", 1000)
		if d.define(20, "wide", 1); i == 90 {
			d.define(12, "renamed", 2)
		}
	}
	if out := d.ok(`fairfeed consume changed --until now`); !strings.Contains(out, "added") {
		t.Errorf("after the change of rules it got %s", out)
	}
	d.ok(`fairfeed subscription seek narrowed --to now --snapshot --force --timeout 2m`)
	if out := d.ok(`fairfeed consume narrowed --until now`); !strings.Contains(out, "wide") || strings.Contains(out, "renamed") {
		t.Errorf("after the seek it got %s", out)
	}
}

func TestMemoryLimitHoldsWhenDefinitionsDoNotFit(t *testing.T) {
	d := newDefiner(t)
	d.define(10, "first", 2)
	d.ok(`fairfeed subscription create one --table shop.first --snapshot=no`)
	for id := range int64(200) {
		d.define(20+id, fmt.Sprint("wide", id), 1000)
	}
	d.ok(`until fairfeed subscription describe one | grep -c memory-limit; do sleep 0.2; done`)
	if peak := d.puller.Usage().PeakRSSBytes >> 20; peak > 128 {
		t.Errorf("the peak is %d MiB", peak)
	}
}
