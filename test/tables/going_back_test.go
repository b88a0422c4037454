package tables

import (
	"fmt"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// importOutdated has a subscription go on from a state that proves nothing, as after a restore of PD, once its source has changed.
func (f *front) importOutdated(s *session, name, meanwhile string) {
	export := must(exportOf(s.t.Context(), f.api, name))
	f.expect(s.t, "fairfeed subscription delete --timeout 2m --force "+name)
	s.run(meanwhile)
	s.landed()
	export.Subscriptions[0].Stamp = 0
	must(f.api.ImportSubscriptions(s.t.Context(), export))
}

func TestAnImportPassesTheGuardsOfASeek(t *testing.T) {
	t.Parallel()
	f, d := startFront(t), startDatabase(t, postgreSQL)
	replicate := func(t *testing.T, name, flags string) (*session, *sqlReplica) {
		s := f.createDatabase(t, name)
		s.run("CREATE TABLE items (id INT PRIMARY KEY); INSERT items VALUES (1)")
		s.landed()
		r := f.newReplica(s, d, name)
		r.command("create", fmt.Sprintf("--table %s.items --sink '%s' %s", name, d.uri(d.address, ""), flags))
		r.reach("watermark")
		return s, r
	}
	wantRows := func(r *sqlReplica, table string, want int) {
		if rows := r.query("SELECT id FROM " + table); len(rows) != want {
			r.t.Errorf("%s has %v, want %d rows", table, rows, want)
		}
	}
	t.Run("a rename stops it", func(t *testing.T) {
		s, r := replicate(t, "renamed", "")
		f.importOutdated(s, r.name, "RENAME TABLE items TO goods")
		ts := s.landed()
		var sub *fairfeedv1.Subscription
		await(t, "the replica stops or goes on", func() bool {
			sub = must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: r.name}))
			return sub.State == fairfeedv1.Subscription_FAILED || sub.CheckpointTs >= ts
		})
		if !strings.Contains(sub.StateReason, "renamed.goods") {
			t.Fatalf("it is %s: %s", sub.State, sub.StateReason)
		}
		wantRows(r, "renamed.items", 1)
		r.command("change", "--force --add-table renamed.goods")
		r.command("resume", "")
		r.reach("watermark")
		wantRows(r, "renamed.goods", 1)
	})
	t.Run("an archive gets the rows that came and went", func(t *testing.T) {
		s, r := replicate(t, "outbox", "--skip delete,truncate,drop")
		f.importOutdated(s, r.name, "INSERT items VALUES (2); ALTER TABLE items ADD n INT; INSERT items VALUES (3, 3); DELETE FROM items")
		r.reach("watermark")
		wantRows(r, "outbox.items", 3)
	})
	t.Run("an earlier release's webhook clears first", func(t *testing.T) {
		h, s := newTableHook(t), f.createDatabase(t, "hooked")
		var order []string
		h.screen = func(request *hookRequest) {
			if len(request.Payload) > 0 {
				order = append(order, "rows")
			} else if request.Clear != nil {
				order = append(order, "clear")
			}
		}
		s.run("CREATE TABLE items (id INT PRIMARY KEY); INSERT items VALUES (1)")
		c := refillCase{topics{front: f}, s}
		c.ask("create", "--table hooked.items --sink '"+h.url+"&concurrency=1'")
		h.awaitWatermark(s.landed())
		export := must(exportOf(t.Context(), f.api, "hooked"))
		c.ask("delete", "--force")
		export.FormatVersion, export.Subscriptions[0].Stamp = 5, 0
		must(f.api.ImportSubscriptions(t.Context(), export))
		h.awaitWatermark(must(f.store.GetTimestamp(t.Context())))
		h.mu.Lock()
		defer h.mu.Unlock()
		if got := strings.Join(order, " "); !strings.HasSuffix(got, "clear rows") {
			t.Errorf("the receiver got %s", got)
		}
	})
}

func TestAnImportInATakeoversSnapshotLosesNoDelete(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	c := k.readElsewhere(t, "shop", "{table}", "")
	k.create(c.session, "shop", "{table}", "--scan-rate 1", fmt.Sprint("--snapshot --start-ts ", c.checkpoint))
	k.importOutdated(c.session, "shop", "TRUNCATE b; DROP TABLE c; TRUNCATE keyless")
	c.ask("update", "--scan-rate 0")
	c.has("the copy")
}
