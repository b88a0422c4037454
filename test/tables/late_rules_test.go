package tables

import (
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// A stream of the former rules passes DDLs until its puller hears of the change. The test moves its position there, as that stream would.
func TestNewRulesFollowTheDDLsThatTheFormerOnesPassed(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	for name, c := range map[string]struct {
		acknowledged bool
		command      string
	}{"kept": {}, "acked": {true, ""}, "changed": {true, "sub change --add-table other.t"}, "sought": {true, "sub seek --force --to now"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := narrowed{f.createDatabase(t, name), f.lab}
			n.commit("CREATE TABLE one (id INT PRIMARY KEY); CREATE TABLE two LIKE one; INSERT INTO one VALUES (1); INSERT INTO two VALUES (2)")
			n.expect(`create`)
			var at []byte
			copied := make(map[int64][]string)
			read := func() (names []string) {
				end, stream := n.landed(), must(f.api.Subscribe(t.Context(), name, client.Options{Position: at}))
				defer stream.Close()
				for event := (client.Event{}); event.Watermark < end; at = event.Position {
					event = must(stream.Next(t.Context()))
					for _, id := range event.ClearedIDs {
						delete(copied, id)
					}
					for row, err := range event.Rows() {
						check(t, err)
						copied[row.Table.Id] = append(copied[row.Table.Id], row.Values[0].String())
					}
					for _, table := range event.Tables {
						defer func() { names = append(append(names, table.Name), copied[table.Id]...) }()
					}
				}
				return names
			}
			read()
			n.expect(`sub change --force --remove-table $n.one`)
			n.run("RENAME TABLE one TO tmp, two TO one, tmp TO two")
			if at = must(position.WithTS(at, n.landed())); c.acknowledged {
				must(f.api.Ack(t.Context(), &fairfeedv1.AckRequest{Name: name, Position: at}))
				at = nil
			}
			n.expect(c.command)
			if got := read(); !slices.Equal(got, []string{"two", "1"}) {
				t.Errorf("the copy has %q", got)
			}
		})
	}
}
