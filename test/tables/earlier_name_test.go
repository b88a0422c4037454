package tables

import (
	"errors"
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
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
	var wrong error
	if len(r.query("SELECT 1 FROM shop.old WHERE note = 'first'")) > 0 {
		wrong = errors.New("the replica's row is neither updated nor deleted")
	}
	testtool.KnownIssue(t, "seek-before-rules-narrows-whole-table", wrong)
}
