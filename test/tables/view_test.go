package tables

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"sort"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

// mustEqualQuery reads up to the present, and compares the rows of the copy's one table with a query's.
func (c *typedCopy) mustEqualQuery(s *session, query string) {
	c.t.Helper()
	c.readTo(s.landed())
	var got, want []string
	for _, table := range c.tables {
		for _, row := range c.rows[table.Id] {
			var values []string
			for _, column := range table.Columns {
				values = append(values, row[column.Id])
			}
			got = append(got, fmt.Sprint(values))
		}
	}
	for _, values := range s.query(query) {
		want = append(want, fmt.Sprint(values))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		c.t.Fatalf("the copy has %s, and %s gives %s", got, query, want)
	}
}

func TestANarrowedCopyEqualsItsQuery(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s, random := f.createDatabase(t, "shop"), rand.New(rand.NewPCG(*seed, 3))
	s.run("CREATE TABLE t (id INT PRIMARY KEY, n INT, secret TEXT, note VARCHAR(9))")
	write := func() {
		for range 20 {
			s.run(fmt.Sprintf("REPLACE INTO t (id, n, secret) VALUES (%d, NULLIF(%d, 9), 'x'); UPDATE t SET n = 8 - n WHERE id = %d; DELETE FROM t WHERE id = %d",
				random.IntN(20), random.IntN(10), random.IntN(20), random.IntN(60)))
		}
	}
	write()
	s.landed()
	f.subscribe(t, "some", "shop")
	c := f.openCopy(t, "some", client.Options{})
	c.mustEqualQuery(s, "SELECT * FROM t")
	for _, step := range []struct{ change, ddl, query string }{
		{change: `--columns '!secret' --where 'n > 4'`, query: "id, n, note FROM t WHERE n > 4"},
		{query: "id, n, note FROM t WHERE n > 4"},
		{ddl: "ADD extra INT DEFAULT 7 FIRST", query: "extra, id, n, note FROM t WHERE n > 4"},
		{ddl: "MODIFY n DECIMAL(5, 1)", query: "extra, id, n, note FROM t WHERE n > 4"},
		{change: `--columns '' --columns 'shop.t: id, note, extra' --where 'n < 6' --where 'id <> 3'`, query: "extra, id, note FROM t WHERE n < 6 AND id <> 3"},
		{ddl: "DROP note", query: "extra, id FROM t WHERE n < 6 AND id <> 3"},
		{change: `--columns '' --where ''`, query: "* FROM t"},
	} {
		if step.change != "" {
			f.expect(t, "fairfeed subscription change some --force "+step.change)
			c.readToEdition(must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "some"})).Edition)
		} else if step.ddl != "" {
			s.run("ALTER TABLE t " + step.ddl)
		}
		write()
		c.mustEqualQuery(s, "SELECT "+step.query)
	}
}

// readToEdition reads until the stream has heard of a change in place.
func (c *typedCopy) readToEdition(edition uint64) {
	for c.edition < edition {
		c.readTo(c.watermark + 1)
	}
}

// At a stop, each table is given just the rules of its own name. Between the stop and that change, a copy may have less.
func TestNarrowedCopiesAreRightAtEveryWatermarkThroughRandomDDL(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	source, random := newSource(t, lab.store, *seed), rand.New(rand.NewPCG(*seed, 4))
	const create = `fairfeed subscription create --table 'shop.*' --renames=drop --columns '!/^c.*[0-3]$.*/' `
	lab.expect(t, create+`all --where 'id < 3' --new-tables '*.*'; `+create+`some --where 'shop./[02468]$.*/: id < 3' --new-tables '*.*'`)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	replicas, doubted := map[string]*replica{"all": {}, "some": {}}, make(map[string][][2]uint64)
	for range 30 {
		for range 16 {
			source.step()
		}
		end := source.states[len(source.states)-1].ts
		for _, name := range slices.Sorted(maps.Keys(replicas)) {
			r := replicas[name]
			done := func() bool { return len(r.seen) > 0 && r.seen[len(r.seen)-1].ts >= end }
			for !done() {
				err := consume(ctx, lab.api, name, client.Options{}, r, func() bool { return done() || random.IntN(100) == 0 })
				if status.Code(err) == codes.FailedPrecondition {
					changed := must(lab.api.ChangeSubscription(ctx, nameAll(name, source)))
					if changed.CheckpointTs != r.ts {
						t.Fatalf("%s stopped at %d, and its position is %d", name, r.ts, changed.CheckpointTs)
					}
					doubted[name], err = append(doubted[name], [2]uint64{changed.CheckpointTs, end}), nil
				}
				check(t, err)
			}
		}
	}
	for name, r := range replicas {
		t.Logf("%s had %d watermarks and %d stops", name, len(r.seen), len(doubted[name]))
		for _, seen := range r.seen {
			state := source.states[sort.Search(len(source.states), func(i int) bool { return source.states[i].ts > seen.ts })-1]
			isWithheld := func(line string) bool {
				return rowLeftOut.MatchString(line) && (name == "all" || evenName.MatchString(line))
			}
			want := slices.DeleteFunc(strings.Split(columnLeftOut.ReplaceAllString(state.text, ""), "\n"), isWithheld)
			leaks := columnLeftOut.MatchString(seen.text) || slices.ContainsFunc(strings.Split(seen.text, "\n"), isWithheld)
			isDoubted := slices.ContainsFunc(doubted[name], func(span [2]uint64) bool { return span[0] <= seen.ts && seen.ts < span[1] })
			if slices.Sort(want); leaks || !isDoubted && seen.text != strings.Join(want, "\n") {
				t.Fatalf("at %d the copy of %s was\n%s\nand should have been\n%s", seen.ts, name, seen.text, strings.Join(want, "\n"))
			}
		}
	}
}

var columnLeftOut, rowLeftOut, evenName = regexp.MustCompile(`c\d*[0-3]:\d+ `), regexp.MustCompile(`id:[345]\]`), regexp.MustCompile(`[02468]map`)

// nameAll returns a change that names each table and column, so that none inherits anything.
func nameAll(name string, source *source) *fairfeedv1.ChangeSubscriptionRequest {
	request := &fairfeedv1.ChangeSubscriptionRequest{Name: name, Columns: new(fairfeedv1.Rules), Where: new(fairfeedv1.Rules)}
	request.Columns.Rules, request.Where.Rules = []string{"shop.none*:"}, []string{"shop.none*:"}
	for _, table := range source.tables {
		if list := "shop." + table.name + ": *"; table.database == shop {
			for _, column := range table.columns {
				list += fmt.Sprint(", c", column)
			}
			request.Columns.Rules, request.Where.Rules = append(request.Columns.Rules, list), append(request.Where.Rules, "shop."+table.name+": TRUE")
		}
	}
	return request
}

func TestAColumnThatIsLeftOutLeavesByNoInterface(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE users (id INT PRIMARY KEY, ssn VARCHAR(20) DEFAULT 'SECRET0' UNIQUE, age INT); INSERT INTO users VALUES (1, 'SECRET1', 30), (2, 'SECRET2', 3)")
	s.landed()
	f.expect(t, `! fairfeed subscription create bad --table 'shop.*' --columns '!snn'`, `has a column "snn"`)
	f.expect(t, `! fairfeed subscription create bad --table 'shop.*' --where "ssn REGEXP 'a.*'"`, "only comparisons")
	f.expect(t, `! fairfeed subscription create bad --prefix a --columns id`, "need a subscription to tables")
	f.expect(t, `printf 'where:\n- shop.users: age > 17\n' >bad.yaml; ! fairfeed subscription create --file bad.yaml`, "in quotes")
	f.expect(t, `printf 'name: adults\r\ntables: shop.*\r\ncolumns: ["!ssn"]\r\nwhere: age > 17\r\nprevious_values: true\r\n' >adults.yaml
		for _ in 1 2; do fairfeed subscription create --file adults.yaml; done; ! fairfeed subscription create --file adults.yaml --columns id
		fairfeed subscription export saved.json; fairfeed subscription delete adults --force; fairfeed subscription import saved.json
		fairfeed subscription describe adults`, "differs in columns", `"!ssn"`, `"age > 17"`)
	f.expect(t, `fairfeed subscription seek adults --to now --snapshot --force`)
	s.run("UPDATE users SET age = 31, ssn = 'SECRET3' WHERE id = 1; UPDATE users SET age = 18 WHERE id = 2; UPDATE users SET age = 4 WHERE id = 1")
	end := s.landed()

	const clean = ` >out; if grep -i 'secret\|ssn' out; then exit 1; fi; cut -f3- out | tr -d ' '`
	f.expect(t, `fairfeed consume adults --until now --transactions | grep users`+clean, strings.Join([]string{
		"snapshot\tshop.users\t" + `{"id":1,"age":30}`,
		"update\tshop.users\t" + `{"id":1,"age":31}` + "\t" + `{"id":1,"age":30}`,
		"insert\tshop.users\t" + `{"id":2,"age":18}`,
		"delete\tshop.users\t" + `{"id":1,"age":31}`,
	}, "\n"))
	for _, address := range []string{f.pullers[0], f.startGateway(t)} {
		for _, query := range []string{"", "?transactions=true"} {
			f.expect(t, `curl -sN "`+address+`/v1/subscriptions/adults/events`+query+`" | sed /DELETE/q`+clean, `"values":[{"int":"1"},{"int":"31"}]`)
		}
	}

	// This is what the Go client is sent, before it decodes.
	request := &fairfeedv1.SubscribeRequest{Name: "adults", Peek: true, Protocol: version.Protocol}
	raw, changes := must(fairfeedv1.NewFairfeedClient(f.api.Conn()).Subscribe(t.Context(), request)), 0
	for event := must(raw.Recv()); event.GetCheckpoint().GetWatermark() < end; event = must(raw.Recv()) {
		if changes += len(event.GetChanges().GetChanges()); strings.Contains(string(must(proto.Marshal(event))), "SECRET") {
			t.Errorf("it was sent %v", event)
		}
	}
	puller := pullerv1.NewPullerClient(f.api.Conn())
	plan, leg := must(puller.Open(t.Context(), request)), must(puller.Read(t.Context()))
	check(t, leg.Send(&pullerv1.ReadRequest{Leg: &pullerv1.Leg{
		Reader: plan.Reader, Span: plan.Ranges[0], ProgressTs: plan.ResumeTs, Selection: &pullerv1.Selection{FromTs: plan.ResumeTs, ToTs: plan.ResumeTs},
	}}))
	if _, err := leg.Recv(); status.Code(err) != codes.PermissionDenied || changes < 4 {
		t.Errorf("a leg gave %v, and the stream %d changes", err, changes)
	}
}

func TestARenameStopsANarrowedStreamAndLosesNothing(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE users (id INT PRIMARY KEY, ssn TEXT, age INT)")
	s.landed()
	f.expect(t, `fairfeed subscription create adults --table 'shop.*' --snapshot=no --columns '!ssn' --where 'age > 17'`)
	s.run(`INSERT INTO users VALUES (1, 'x', 21); ALTER TABLE users RENAME COLUMN ssn TO tax; INSERT INTO users VALUES (2, 'x', 22)`)
	s.landed()
	const read = `fairfeed consume adults --ack --take-over --until now`
	f.expect(t, `! `+read, `{"id":1,"age":21}`, `"tax", which was "ssn"`)
	f.expect(t, `fairfeed subscription change adults --force --columns '!ssn, !tax'; `+read, `{"id":2,"age":22}`)
	s.run(`INSERT INTO users VALUES (3, 'x', 23); ALTER TABLE users RENAME COLUMN age TO years; INSERT INTO users VALUES (4, 'x', 24)`)
	s.landed()
	f.expect(t, `! `+read, `{"id":3,"age":23}`, `no stored column "age"`)
	f.expect(t, `fairfeed subscription change adults --force --where 'years > 17'; `+read, `{"id":4,"years":24}`)
}

// Between pullers, an update's old row is otherwise sent only with --previous-values.
func TestARowThatStopsMatchingIsDeletedThroughAnyPuller(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	lab := startLab(t)
	source := newSource(t, lab.store, 1)
	orders := &table{id: source.newID(), database: shop, name: "orders", columns: []int64{3}, rows: make(map[[2]int64]map[int64]int64)}
	source.tables = []*table{orders}
	source.commit()
	lab.expect(t, `fairfeed subscription create large --table 'shop.*' --where 'c3 > 10'`)
	for _, total := range []int64{11, 9, 777} {
		source.put(orders, [2]int64{orders.id, 1}, map[int64]int64{3: total})
		source.commit()
	}
	for _, puller := range lab.pullers {
		lab.expect(t, `curl -sN `+puller+`/v1/subscriptions/large/events | sed '/"777"/q'`, "INSERT", "DELETE", "INSERT")
	}
}
