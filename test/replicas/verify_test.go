package replicas

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

func (r *replica) freeze() (destination.Copy, error) {
	return r.destination().(destination.Verifiable).Freeze(r.Context(), r.env, r.part.Source, nil)
}

func (t table) scanIn(copied destination.Copy, visit func()) error {
	return copied.Scan(func([]byte) *fairfeedv1.Table { return t.Table }, func(*destination.Entry) { visit() })
}

var verifyCases = map[string]func(*replica){
	"a table that is gone counts though it had no rows": func(r *replica) {
		r.load([]table{r.plain(1, "t")})
		r.exec("DROP TABLE @.t")
		if _, err := r.freeze(); !strings.Contains(fmt.Sprint(err), ".t is gone") {
			r.Fatalf("got %v", err)
		}
	},
	"a row that was left out is doubted though it is there": func(r *replica) {
		t := r.plain(1, "t")
		r.exec(plainTable + "; ALTER TABLE @.t ADD CONSTRAINT small CHECK (n < 5)")
		r.load([]table{t})
		sinktest.Stops(r, r.try(at(20, t.put(1, 9))), "check constraint")
		sinktest.PassRefused(&r.part)
		r.deliver()
		r.exec("ALTER TABLE @.t DROP CONSTRAINT small; INSERT INTO @.t VALUES (1, 9)")
		copied := must(r.freeze())
		defer copied.Close()
		if doubted := copied.Doubted(); len(doubted) != 1 || doubted[0].Start != string(t.put(1).Key) {
			r.Errorf("got %q", doubted)
		}
		r.deliver(scan(21, nil, t.put(1, 9)))
		r.expectWhole("1:9")
	},
	"a substitute does not pass for a key that it may not stand for": func(r *replica) {
		if r.kind != postgreSQL {
			r.Skip("it needs no substitutes")
		}
		t := r.table(1, "t", 1, typed("d", fairfeedv1.Column_DATE))
		r.params = "substitute=true"
		r.load([]table{t}, t.put(date(0, 0, 0)))
		copied := must(r.freeze())
		defer copied.Close()
		var found string
		sinktest.Must(r, copied.Scan(func([]byte) *fairfeedv1.Table { return t.Table }, func(e *destination.Entry) { found = fmt.Sprint(string(e.Row), e.Digest) }))
		for want, c := range map[bool]change.Change{true: t.put(date(0, 0, 0)), false: t.put(date(2024, 4, 0))} {
			e := copied.Expect(&c, t.Table, must(must(row.NewDecoder(t.Table)).Decode(new(row.Buffer), c.Key, c.Value)))
			if equal := fmt.Sprint(string(e.Row), e.Digest) == found; equal != want {
				r.Errorf("%s counts as equal: %t", e.Row, equal)
			}
		}
	},
	"no reader queues behind a schema change that waits for a comparison": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		end := sync.OnceFunc(must(r.freeze()).Close)
		defer end()
		var waited bool
		r.part.Report = func(why error) {
			if waited = strings.Contains(why.Error(), "waits for `verify`"); waited {
				r.expect(allRows, "1:1")
			}
			end()
		}
		r.deliver(ddl(20, t, t.with(number("m"))))
		if r.expectWhole("1:1:"); !waited {
			r.Error("the sink asked the server for the table's lock")
		}
	},
}

// outliveFrozenComparisons has one that hears nothing, one that stops amid an answer, and one that is only slow.
func (s *server) outliveFrozenComparisons(t *testing.T) {
	slow, r := s.newReplica(t), s.newReplica(t)
	small := slow.plain(1, "t")
	slow.load([]table{small}, small.put(1, 1))
	patient := must(slow.freeze())
	defer patient.Close()

	long := text("s", "utf8mb4_bin")
	long.Length = new(uint32(16_000))
	large := r.table(1, "t", 1, number("id"), long)
	r.load([]table{large}, large.put(0, strings.Repeat("x", 16_000)))
	for rows := 1; rows < 4096; rows *= 2 { // That is more than a connection buffers.
		r.exec(fmt.Sprintf("INSERT INTO @.t SELECT id + %d, s FROM @.t", rows))
	}
	stopped, thawed, stuck := make(chan struct{}), make(chan struct{}), must(r.freeze())
	defer close(thawed)
	go func() {
		defer stuck.Close()
		stop := sync.OnceFunc(func() { close(stopped) })
		defer stop()
		_ = large.scanIn(stuck, func() {
			stop()
			<-thawed
		})
	}()
	<-stopped

	network, front := proxy.NewNetwork(), testtool.Listen(t)
	network.Forward(front, s.address, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{} })
	r.via = front.Addr().String()
	defer must(r.freeze()).Close()
	defer network.Close()
	network.Stall(func(_, _ proxy.Endpoint) bool { return true })

	r.via = s.address
	r.deliver(ddl(20, large, large.with(number("n"))))
	sinktest.Must(t, small.scanIn(patient, func() {}))
}
