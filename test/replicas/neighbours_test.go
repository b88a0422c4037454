package replicas

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// A sink leaves the server's other users alone.
var neighbourCases = map[string]func(*replica){
	"another store's subscription may be paused": func(r *replica) {
		t := r.plain(1, "t")
		r.env.StoreID = 1
		r.load([]table{t}, t.put(1, 1))
		next := r.successor()
		next.env.StoreID, next.part.Name, next.params, next.tables = 2, "other", "adopt=true", r.tables
		remedy := fmt.Sprint("DELETE FROM fairfeed.parts WHERE subscription_id = ", r.part.ID)
		sinktest.Stops(r, next.try(scan(20, r.tables, t.put(2, 2))), remedy)
		r.expectWhole("1:1")
		r.exec(remedy)
		next.deliver()
		r.expect(allRows, "2:2")
	},

	"a new table needs no lock on its database": func(r *replica) {
		t, other := r.plain(1, "t"), must(r.db.Conn(r.Context()))
		defer other.Close()
		r.exec("CREATE TABLE @.own (id bigint)")
		must(other.ExecContext(r.Context(), strings.ReplaceAll(r.either("LOCK TABLES @.own WRITE", "BEGIN; LOCK @.own"), "@", r.database)))
		defer func() { must(other.ExecContext(r.Context(), r.either("UNLOCK TABLES", "COMMIT"))) }()
		r.load([]table{t}, t.put(1, 1))
	},
}

// setUpTogether needs a server that no sink has used. One that replaced the view again could deadlock with its readers.
func (s *server) setUpTogether(t *testing.T) {
	if s.kind == postgreSQL {
		r := s.newReplica(t)
		r.exec(`CREATE TABLE @.views (); CREATE FUNCTION @.note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO @.views SELECT FROM pg_sleep(0.5); END';
			CREATE EVENT TRIGGER note ON ddl_command_end WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION @.note(); ALTER EVENT TRIGGER note ENABLE ALWAYS`)
		defer r.expect("SELECT count(*) FROM @.views", "1")
	}
	var checks errgroup.Group
	for range 4 {
		r := s.newReplica(t)
		checks.Go(func() error {
			_, err := r.destination().Check(t.Context(), r.env, r.part.Source)
			return err
		})
	}
	sinktest.Must(t, checks.Wait())
}
