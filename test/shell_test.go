package test

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/proc"
)

const (
	repository = ".."
	// patience only ends a hang; no test asserts a timing.
	patience     = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// shell runs command lines for one test, in a directory and an environment of its own.
type shell struct {
	t       *testing.T
	dir     string
	env     []string
	prelude string
}

// cleanEnvironment leaves out the developer's own settings, which may name a real cluster.
func cleanEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "FAIRFEED_") })
}

// job is a running command line.
type job struct {
	*proc.Process
	t              *testing.T
	cmd            *exec.Cmd
	script         string
	stdout, stderr output
}

// start runs script in the background until the test ends. Begin it with exec
// if signals must reach the command rather than the shell.
func (s shell) start(script string) *job {
	s.t.Helper()
	j := &job{t: s.t, script: script, cmd: exec.Command("bash", "-e", "-o", "pipefail", "-c", s.prelude+script)}
	j.cmd.Dir, j.cmd.Env = s.dir, append(cleanEnvironment(), s.env...)
	j.cmd.Stdout, j.cmd.Stderr, j.cmd.WaitDelay = &j.stdout, &j.stderr, time.Second
	var err error
	if j.Process, err = proc.Start(j.cmd); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(j.killGroup)
	return j
}

// ok runs script, which must succeed, and returns its output.
func (s shell) ok(script string) string {
	s.t.Helper()
	j := s.start(script)
	j.succeeds()
	return j.stdout.String()
}

// prints runs script, which must succeed and print each of texts.
func (s shell) prints(script string, texts ...string) {
	s.t.Helper()
	out := s.ok(script)
	for _, text := range texts {
		if !strings.Contains(out, text) {
			s.t.Errorf("%s\nprinted no %q in:\n%.3000s", script, text, out)
		}
	}
}

// equals runs script, which must succeed and print exactly lines.
func (s shell) equals(script string, lines ...string) {
	s.t.Helper()
	if got, want := strings.TrimSpace(s.ok(script)), strings.Join(lines, "\n"); got != want {
		s.t.Errorf("%s\nprinted:\n%.3000s\nwant:\n%s", script, got, want)
	}
}

// fails runs script, which must fail and name cause.
func (s shell) fails(script, cause string) {
	s.t.Helper()
	s.start(script).fails(cause)
}

func (j *job) String() string {
	return j.script + "\nstdout:\n" + j.stdout.tail() + "\nstderr:\n" + j.stderr.tail()
}

func (j *job) wait() (exitStatus int) {
	j.t.Helper()
	select {
	case <-j.Done():
	case <-time.After(patience):
		j.t.Fatalf("still running: %s", j)
	}
	return j.cmd.ProcessState.ExitCode()
}

func (j *job) succeeds() {
	j.t.Helper()
	if exit := j.wait(); exit != 0 {
		j.t.Fatalf("exit status %d: %s", exit, j)
	}
}

func (j *job) fails(cause string) {
	j.t.Helper()
	if exit := j.wait(); exit <= 0 || !strings.Contains(j.stderr.String(), cause) {
		j.t.Errorf("exit status %d, want a failure that says %q: %s", exit, cause, j)
	}
}

// await waits until the job has printed text, on either output.
func (j *job) await(text string) {
	j.t.Helper()
	j.until("printed "+text, func() bool {
		return strings.Contains(j.stdout.String(), text) || strings.Contains(j.stderr.String(), text)
	})
}

// until waits for a condition that the job should bring about before it ends.
func (j *job) until(what string, holds func() bool) {
	j.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pollInterval) {
		running := j.Running()
		if holds() {
			return
		}
		if !running || time.Now().After(deadline) {
			j.t.Fatalf("never %s: %s", what, j)
		}
	}
}

// killGroup ends the job together with the rest of its pipeline.
func (j *job) killGroup() {
	if j.Running() {
		_ = syscall.Kill(-j.cmd.Process.Pid, syscall.SIGKILL)
		<-j.Done()
	}
}

// output may be read while a process writes it.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

func (o *output) tail() string {
	text := o.String()
	return text[max(0, len(text)-3000):]
}
