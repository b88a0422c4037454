// Package pgserver runs a real PostgreSQL of its own for a test or a check, and can crash it.
package pgserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/fairfeed/fairfeed/lab/proc"
)

// User is the server's superuser, who needs no password, and Database is the database that it starts with.
const (
	User     = "fairfeed"
	Database = "postgres"
)

const pollInterval = 50 * time.Millisecond

// ErrNotInstalled is returned by New on a machine without PostgreSQL's server programs.
var ErrNotInstalled = errors.New("PostgreSQL is not installed: initdb is neither on PATH nor under /usr/lib/postgresql")

// Server is one data directory and the process that serves it. Its methods are for one goroutine at a time, except Connect.
type Server struct {
	// Address stays the same across restarts.
	Address string

	programs, dir string
	settings      []string
	// owner is whom the programs run as. It is nil unless the caller is root, as whom PostgreSQL refuses to run.
	owner   *syscall.Credential
	process *proc.Process
	pid     int
}

// New creates an empty database and starts its server. Each setting is NAME=VALUE. Close the result.
func New(ctx context.Context, settings ...string) (*Server, error) {
	programs, err := findPrograms()
	if err != nil {
		return nil, err
	}
	s := &Server{Address: proc.NewAddress(), programs: programs, settings: settings}
	if s.dir, err = os.MkdirTemp("", "fairfeed-postgres-"); err != nil {
		return nil, err
	}
	if err = s.initialize(); err == nil {
		err = s.Start(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// CheckInstalled returns ErrNotInstalled where New would, and starts nothing.
func CheckInstalled() error {
	_, err := findPrograms()
	return err
}

// findPrograms also looks where Debian puts them, which is not on PATH.
func findPrograms() (dir string, _ error) {
	if initdb, err := exec.LookPath("initdb"); err == nil {
		initdb, err = filepath.EvalSymlinks(initdb)
		return filepath.Dir(initdb), err
	}
	installed, err := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if err != nil || len(installed) == 0 {
		return "", ErrNotInstalled
	}
	return filepath.Dir(installed[len(installed)-1]), nil
}

func (s *Server) initialize() error {
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		if err != nil {
			return err
		}
		uid, uidErr := strconv.Atoi(nobody.Uid)
		gid, gidErr := strconv.Atoi(nobody.Gid)
		if err := errors.Join(uidErr, gidErr, os.Chown(s.dir, uid, gid)); err != nil {
			return err
		}
		s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	initdb := s.command("initdb", "--username", User, "--auth", "trust", "--encoding", "UTF8", "--no-locale", "--no-sync")
	if out, err := initdb.CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w\n%s", err, out)
	}
	return s.WriteFile("pg_hba.conf", "host all "+User+" 127.0.0.0/8 trust\nhost all all 127.0.0.0/8 scram-sha-256\n")
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, program), args...)
	cmd.Dir, cmd.Env = s.dir, []string{"PGDATA=" + filepath.Join(s.dir, "data")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.owner}
	return cmd
}

// WriteFile puts a file, such as server.crt, in the data directory.
func (s *Server) WriteFile(name, text string) error {
	path := filepath.Join(s.dir, "data", name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil || s.owner == nil {
		return err
	}
	return os.Chown(path, int(s.owner.Uid), int(s.owner.Gid))
}

// Dump returns what pg_dump, with some flags, saves of a database.
func (s *Server) Dump(ctx context.Context, database string, flags ...string) (string, error) {
	return s.runClient(ctx, database, "", "pg_dump", append(flags, "--clean")...)
}

// Restore puts a dump in the place of what the database has under the same names.
func (s *Server) Restore(ctx context.Context, database, dump string) error {
	_, err := s.runClient(ctx, database, dump, "psql", "--no-psqlrc", "--set", "ON_ERROR_STOP=1")
	return err
}

func (s *Server) runClient(ctx context.Context, database, input, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, filepath.Join(s.programs, program), append(args, "--dbname", s.URL(database))...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", program, err, out)
	}
	return string(out), nil
}

// URL names a database on the server, for pgx or for PostgreSQL's programs.
func (s *Server) URL(database string) string {
	return fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable", User, s.Address, database)
}

// Connect returns a new connection to Database.
func (s *Server) Connect(ctx context.Context) (*pgx.Conn, error) {
	return pgx.Connect(ctx, s.URL(Database))
}

// Start runs a server that has been killed, and returns once it has recovered.
func (s *Server) Start(ctx context.Context) error {
	host, port, err := net.SplitHostPort(s.Address)
	if err != nil {
		return err
	}
	// Shared memory is kept in the data directory, so that a killed server leaves none behind.
	args := []string{"-h", host, "-p", port, "-c", "unix_socket_directories=", "-c", "dynamic_shared_memory_type=mmap"}
	for _, setting := range s.settings {
		args = append(args, "-c", setting)
	}
	cmd := s.command("postgres", args...)
	if s.process, err = proc.StartLogged(cmd, s.logPath()); err != nil {
		return err
	}
	s.pid = cmd.Process.Pid
	for {
		conn, err := s.Connect(ctx)
		if err == nil {
			return conn.Close(ctx)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("PostgreSQL did not start: %w\n%s", err, s.Log())
		case <-s.process.Done():
			return fmt.Errorf("PostgreSQL ended:\n%s", s.Log())
		case <-time.After(pollInterval):
		}
	}
}

// Pause freezes all of the server's processes for a while.
func (s *Server) Pause(d time.Duration) {
	s.freezeMain()
	defer s.process.Resume()
	for _, pid := range s.livingChildren() {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	}
	time.Sleep(d)
}

// freezeMain stops the main process. It then starts no child and collects none, so the children's ids stay theirs.
func (s *Server) freezeMain() {
	s.process.Pause()
	for s.process.Running() && !s.process.Paused() {
		time.Sleep(time.Millisecond)
	}
}

// Kill crashes the server. It sends SIGKILL to the main process and to each that it has started, and waits until all have ended.
func (s *Server) Kill() {
	if s.process == nil || !s.process.Running() {
		return
	}
	s.freezeMain()
	for children := s.livingChildren(); len(children) > 0; children = s.livingChildren() {
		for _, pid := range children {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		time.Sleep(time.Millisecond)
	}
	s.process.Kill()
}

// Processes returns the ids of the main process and of those that it has started.
func (s *Server) Processes() []int { return append(s.livingChildren(), s.pid) }

func (s *Server) livingChildren() (pids []int) {
	all, _ := procfs.AllProcs()
	for _, process := range all {
		if stat, err := process.Stat(); err == nil && stat.PPID == s.pid && stat.State != "Z" {
			pids = append(pids, stat.PID)
		}
	}
	return pids
}

// Log returns the end of the server's log.
func (s *Server) Log() string { return proc.LogTail(s.logPath()) }

func (s *Server) logPath() string { return filepath.Join(s.dir, "log") }

// Close stops the server and deletes its data. It prints the log's end if the server has died by itself.
func (s *Server) Close() {
	if s.process != nil && s.process.Unprompted() != nil {
		fmt.Fprintf(os.Stderr, "PostgreSQL ended with %v:\n%s\n", s.process.Unprompted(), s.Log())
	}
	if s.process != nil && s.process.Running() {
		_ = syscall.Kill(s.pid, syscall.SIGQUIT) // PostgreSQL's immediate shutdown
		<-s.process.Done()
	}
	_ = os.RemoveAll(s.dir)
}
