package tables

import (
	"fmt"
	"testing"
)

func TestASeekToBeforeTheRulesLeavesNoStaleRows(t *testing.T) {
	t.Parallel()
	g := replicaRig{target: startDatabase(t, mySQL), front: startFront(t)}
	s, r := g.start(t, "shop", "CREATE TABLE orders (id INT PRIMARY KEY, region INT, note TEXT); INSERT INTO orders VALUES (1, 9, 'first'), (2, 1, 'first')")
	before := s.landed()
	s.run("RENAME TABLE orders TO old; CREATE TABLE orders LIKE old")
	s.landed()
	r.create(g.uri(""), `--table shop.old --where 'shop.orders: region = 1'`).mustEqual()
	r.awaitNewGeneration() // The snapshot must be acknowledged first.
	r.seek(fmt.Sprint("--to ", before))
	s.run("UPDATE old SET note = 'second'")
	updated := s.landed()
	await(t, "the watermark passes the update", func() bool { return r.watermark() >= updated })
	if len(r.query("SELECT 1 FROM shop.old WHERE note = 'first'")) > 0 {
		t.Error("the replica's row is neither updated nor deleted")
	}
	if len(r.query("SELECT 1 FROM shop.old WHERE id = 2 AND note = 'second'")) == 0 {
		t.Error("the replica lacks the row that meets the condition")
	}
}
