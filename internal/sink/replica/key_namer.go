package replica

import fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"

// keyNamer gives one text to a key, whether it is a change's or a row's at the server. It belongs to one goroutine.
type keyNamer struct {
	encoder  *encoder
	digester *digester
	// places has those of the key's columns that are the source's.
	places []int
	row    decoded
}

func newKeyNamer(conn Conn, e *encoder) *keyNamer {
	n, source := &keyNamer{encoder: e}, new(fairfeedv1.Table)
	for _, place := range e.key {
		if c := e.columns[place]; c.Id >= 0 {
			n.places, source.Columns = append(n.places, place), append(source.Columns, c)
		}
	}
	n.digester = newDigester(conn, source, e.Table)
	return n
}

// ofPut's result lasts until the next call.
func (n *keyNamer) ofPut(next put) ([]byte, error) {
	if err := n.encoder.decode(&n.row, next.Key, next.Value); err != nil {
		return nil, err
	}
	n.row.picked = n.row.picked[:0]
	for _, place := range n.places {
		n.row.picked = append(n.row.picked, n.row.values[place])
	}
	return n.digester.ofValues(next.Key, n.row.picked).Row, nil
}

// ofRows lacks each condition that no row meets.
func (n *keyNamer) ofRows(conditions []string) (map[string]string, error) {
	d, keys := n.digester, make(map[string]string)
	query := "SELECT " + Join(conditions, func(condition string) string {
		return Join(d.columns, func(c *fairfeedv1.Column) string {
			return "(SELECT " + d.selected(c) + " FROM " + d.table.SQL(d.conn) + " WHERE " + condition + " LIMIT 1)"
		})
	})
	err := d.conn.Scan(query, func(cells [][]byte) {
		for i, condition := range conditions {
			if own := cells[i*len(d.columns):]; own[0] != nil {
				keys[condition] = string(d.ofCells(own).Row)
			}
		}
	})
	return keys, err
}
