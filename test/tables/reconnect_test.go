package tables

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/client"
)

// The last stream follows the swap again, with a list that was made after the rename that follows.
func TestAReconnectPutsNoTableUnderAnothersCondition(t *testing.T) {
	t.Parallel()
	const name = "reconnect"
	f := startFront(t)
	n := narrowed{f.createDatabase(t, name), f.lab}
	n.commit("CREATE TABLE picked (id INT PRIMARY KEY, g INT); CREATE TABLE whole LIKE picked; INSERT INTO picked VALUES (1, 1); INSERT INTO whole VALUES (2, 8)")
	n.expect(`create --table $n.whole --table $n.hidden --table !$n.hidden --where "$n.picked: g < 5"`)
	read := func(at []byte) (ids []string, _ []byte) {
		end, stream := n.landed(), must(f.api.Subscribe(t.Context(), name, client.Options{Position: at}))
		defer stream.Close()
		for event := (client.Event{}); event.Watermark < end; at = event.Position {
			event = must(stream.Next(t.Context()))
			for row, err := range event.Rows() {
				check(t, err)
				ids = append(ids, row.Values[0].String())
			}
		}
		return ids, at
	}
	n.commit("RENAME TABLE picked TO old; RENAME TABLE whole TO tmp, old TO whole, tmp TO old")
	n.expect(`sub change --force --columns "$n.old: *" --where "$n.old: TRUE"`)
	_, at := read(nil)
	n.commit("INSERT INTO old VALUES (3, 9); RENAME TABLE old TO hidden")
	n.expect(`sub change --add-table $n.hidden --changes-only`)
	read(nil)
	if got, _ := read(at); !slices.Equal(got, []string{"3"}) {
		t.Errorf("it sends the rows %q", got)
	}
}
