package queue_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// TestScripts runs the files in testdata. Each line is a command, then "->" and
// the tasks that must start as a result, if any:
//
//	cap N                                set the number of slots
//	at DURATION                          set the clock
//	add CLASS NAME... [OPTION=V]...      queue tasks, with a puller, owner, rank and due time (by default now)
//	adopt CLASS NAME...                  count tasks that already run
//	finish NAME...                       free slots
//	cancel NAME...                       remove waiting tasks
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := script{t: t, queue: newCluster[string](), tasks: make(map[string]*queue.Task[string]), pullers: make(map[string]int)}
			for i, line := range strings.Split(string(text), "\n") {
				line, _, _ = strings.Cut(line, "#")
				command, want, _ := strings.Cut(line, "->")
				if words := strings.Fields(command); len(words) > 0 {
					if got := s.run(words[0], words[1:]); got != strings.TrimSpace(want) {
						t.Fatalf("%s:%d: %s\nstarted %q", path, i+1, line, got)
					}
				}
			}
		})
	}
}

type script struct {
	t       *testing.T
	now     time.Duration
	queue   *cluster[string]
	pullers map[string]int
	tasks   map[string]*queue.Task[string]
}

func (s *script) run(verb string, args []string) (started string) {
	switch verb {
	case "cap":
		s.queue.SetCap(parse(s.t, strconv.Atoi, args[0]))
	case "at":
		s.now = parse(s.t, time.ParseDuration, args[0])
	case "add":
		for _, task := range s.define(args) {
			s.queue.add(s.pullers[task.Value], task)
		}
	case "adopt":
		for _, task := range s.define(args) {
			s.queue.Adopt(&s.queue.pullers[s.pullers[task.Value]].holder, task.Class, 1)
		}
	case "finish":
		for _, name := range args {
			s.queue.finish(s.pullers[name], s.tasks[name])
		}
	case "cancel":
		for _, name := range args {
			s.queue.remove(s.pullers[name], s.tasks[name])
		}
	default:
		s.t.Fatalf("unknown command %q", verb)
	}
	var names []string
	for task := s.queue.next(s.now); task != nil; task = s.queue.next(s.now) {
		names = append(names, task.Value)
	}
	return strings.Join(names, " ")
}

func (s *script) define(args []string) (tasks []*queue.Task[string]) {
	options := make(map[string]string)
	for _, arg := range args[1:] {
		if key, value, ok := strings.Cut(arg, "="); ok {
			options[key] = value
		} else {
			tasks = append(tasks, &queue.Task[string]{Value: arg, Since: s.now})
		}
	}
	for _, task := range tasks {
		task.Class = parse(s.t, parseClass, args[0])
		task.Owner = uint64(parse(s.t, strconv.Atoi, cmp.Or(options["owner"], "0")))
		task.Rank = uint64(parse(s.t, strconv.Atoi, cmp.Or(options["rank"], "0")))
		s.pullers[task.Value] = parse(s.t, strconv.Atoi, cmp.Or(options["puller"], "0"))
		task.Due = parse(s.t, time.ParseDuration, cmp.Or(options["due"], s.now.String()))
		s.tasks[task.Value] = task
	}
	return tasks
}

func parseClass(name string) (queue.Class, error) {
	for class := range queue.Classes {
		if class.String() == name {
			return class, nil
		}
	}
	return 0, fmt.Errorf("unknown class %q", name)
}

func parse[T any](t *testing.T, parser func(string) (T, error), text string) T {
	t.Helper()
	value, err := parser(text)
	if err != nil {
		t.Fatal(err)
	}
	return value
}
