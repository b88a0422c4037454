package tables

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// python runs the client of this checkout.
func python(t testing.TB, servers []string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), testtool.Find(t, "fairfeed-python"), append([]string{"-B", "-u"}, args...)...)
	cmd.Env = []string{"PYTHONUTF8=1", "PYTHONPATH=" + must(filepath.Abs("../../python")), "FAIRFEED_SERVER=" + strings.Join(servers, ",")}
	return cmd
}

func TestPythonsOwnTests(t *testing.T) {
	t.Parallel()
	if output, err := python(t, nil, "-m", "unittest", "discover", "../../python/tests").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestGoAndPythonReadTheSameValues(t *testing.T) {
	t.Parallel()
	var vectors []struct{ Type, Literal, Go, Python string }
	check(t, json.Unmarshal(must(os.ReadFile("../../python/tests/values.json")), &vectors))
	var columns, literals []string
	for i, v := range vectors {
		columns, literals = append(columns, fmt.Sprintf("c%d %s", i, v.Type)), append(literals, v.Literal)
	}
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run(fmt.Sprintf("SET sql_mode = '', time_zone = '+02:00'; CREATE TABLE t (%s); INSERT INTO t VALUES (%s)", strings.Join(columns, ", "), strings.Join(literals, ", ")))
	s.landed()
	must(f.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "values", Tables: []string{"shop.t"}}}))

	var inGo []string
	stream := must(f.api.Subscribe(t.Context(), "values", client.Options{Peek: true}))
	defer stream.Close()
	for inGo == nil {
		for row, err := range must(stream.Next(t.Context())).Rows() {
			check(t, err)
			for _, value := range row.Values {
				inGo = append(inGo, value.String())
			}
		}
	}
	const script = `import fairfeed; print(*map(repr, next(iter(fairfeed.subscribe("values"))).values()), sep="\n")`
	inPython := strings.Split(string(must(python(t, f.pullers, "-c", script).Output())), "\n")
	for i, v := range vectors {
		if inGo[i] != v.Go || inPython[i] != v.Python {
			t.Errorf("%s %s is %q in Go and %s in Python; want %q and %s", v.Type, v.Literal, inGo[i], inPython[i], v.Go, v.Python)
		}
	}
}

// Three workers share two parts. One that has a part is killed, the table gains a column, and a seek sends every row again.
func TestPythonWorkersMissNoRow(t *testing.T) {
	t.Parallel()
	const script = `
import fairfeed
for row in fairfeed.subscribe("fraud"):
    print(row["id"], row.op == "snapshot", row["total"], row.get("note"))`
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE orders (id INT PRIMARY KEY, total DECIMAL(6,2))")
	s.landed()
	must(f.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "fraud", Tables: []string{"shop.orders"}, Parts: 2}}))
	var printedBy sync.Map
	for range 3 {
		worker := python(t, f.pullers, "-c", script)
		lines := bufio.NewScanner(must(worker.StdoutPipe()))
		check(t, worker.Start())
		go func() {
			for lines.Scan() {
				printedBy.Store(lines.Text(), worker)
			}
			_ = worker.Wait()
		}()
	}
	const batch = 50
	insert := func(from int) {
		for id := from; id < from+batch; id++ {
			s.run(fmt.Sprintf("INSERT INTO orders (id, total) VALUES (%d, 1.5)", id))
		}
	}
	expect := func(from, to int, rest string) (worker *exec.Cmd) {
		for id := from; id < to; id++ {
			await(t, fmt.Sprint("a worker has printed ", id, rest), func() bool {
				by, ok := printedBy.Load(fmt.Sprint(id, rest))
				worker, _ = by.(*exec.Cmd)
				return ok
			})
		}
		return worker
	}
	insert(0)
	check(t, expect(0, batch, " False 1.50 None").Process.Kill())
	s.run("ALTER TABLE orders ADD note CHAR(3) DEFAULT 'new'")
	insert(batch)
	expect(batch, 2*batch, " False 1.50 new")
	f.expect(t, "fairfeed subscription seek fraud --to now --snapshot --force")
	expect(0, 2*batch, " True 1.50 new")
}
