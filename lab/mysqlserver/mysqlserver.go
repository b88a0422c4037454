// Package mysqlserver runs throwaway servers, with the mysqld or mariadbd on PATH.
// Neither a server nor its data outlives this process, even if that is killed.
package mysqlserver

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/lab/proc"
)

// Server takes root from any host, with no password.
type Server struct {
	// DB reaches it through a socket of its own.
	DB *sql.DB
	// DataDir holds its files.
	DataDir string

	program  string
	flags    []string
	process  *proc.Process
	janitor  *exec.Cmd
	lifeline *os.File
	dir      string
}

// Nothing needs to survive a loss of power. The doublewrite buffer stays on, since SIGKILL too can tear a page.
var settings = []string{
	"--no-defaults", "--user=" + fmt.Sprint(os.Getuid()), "--skip-name-resolve", "--performance-schema=OFF", "--max-connections=1000", "--max-allowed-packet=1G",
	"--innodb-flush-method=nosync", "--innodb-flush-log-at-trx-commit=0", "--sync-binlog=0",
	"--innodb-use-native-aio=OFF", "--default-time-zone=+00:00",
}

var mySQLSettings = []string{
	"--mysqlx=OFF", "--secure-file-priv=NULL", "--auto-generate-certs=OFF", "--tls-version=", "--innodb-redo-log-capacity=32M", "--innodb-log-writer-threads=OFF",
}

const openToAll = "CREATE USER root@'%';\nGRANT ALL ON *.* TO root@'%' WITH GRANT OPTION;\n"

// Start returns a server that is ready. It listens on a HOST:PORT, unless that is empty.
// The statements of setup run before any client connects, and are in no binary log.
func Start(ctx context.Context, address, setup string, flags ...string) (*Server, error) {
	if _, err := exec.LookPath("mysqld"); err != nil {
		return nil, fmt.Errorf("%w; install MySQL 8.4, such as conda-forge's mysql-server", err)
	}
	return start(ctx, "mysqld", address, slices.Concat(mySQLSettings, flags), func(s *Server) error {
		path := filepath.Join(s.dir, "setup.sql")
		if err := os.WriteFile(path, []byte(openToAll+setup), 0o600); err != nil {
			return err
		}
		return s.launch("mysqld", slices.Concat(settings, mySQLSettings, []string{"--initialize-insecure", "--init-file=" + path})...)
	})
}

// StartMariaDB is Start for MariaDB, which takes root only from this machine.
func StartMariaDB(ctx context.Context, address string, flags ...string) (*Server, error) {
	return start(ctx, "mariadbd", address, flags, func(s *Server) error {
		return s.launch("mariadb-install-db", "--no-defaults", "--auth-root-authentication-method=normal", "--skip-test-db", "--skip-name-resolve")
	})
}

func start(ctx context.Context, program, address string, flags []string, install func(*Server) error) (_ *Server, err error) {
	network := []string{"--skip-networking"}
	if address != "" {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		network = []string{"--bind-address=" + host, "--port=" + port}
	}
	s := &Server{}
	if err := s.makeDir(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	if err := s.initialize(ctx, install); err != nil {
		return nil, err
	}
	s.program, s.flags = program, slices.Concat(settings, network, flags)
	if err := s.serve(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Server) serve(ctx context.Context) error {
	if err := s.launch(s.program, s.flags...); err != nil {
		return err
	}
	return s.connect(ctx)
}

// Crash kills the server, and returns once it has recovered. It can lose its last second of commits.
func (s *Server) Crash(ctx context.Context) error {
	s.process.Kill()
	s.reportCrash()
	_ = os.Remove(s.socket() + ".lock") // It would count as held if another process got the dead one's id.
	return s.serve(ctx)
}

// Pause freezes the server for a while.
func (s *Server) Pause(d time.Duration) {
	s.process.Pause()
	time.Sleep(d)
	s.process.Resume()
}

// makeDir starts a shell that removes the directory once this process and the server have both closed the lifeline.
func (s *Server) makeDir() error {
	end, lifeline, err := os.Pipe()
	if err != nil {
		return err
	}
	defer end.Close()
	if s.dir, err = os.MkdirTemp("", "fairfeed-mysql-"); err != nil {
		return err
	}
	s.lifeline, s.DataDir = lifeline, filepath.Join(s.dir, "data")
	s.janitor = exec.Command("sh", "-c", `read -r _; rm -rf -- "$0"`, s.dir)
	s.janitor.Stdin, s.janitor.SysProcAttr = end, &syscall.SysProcAttr{Setsid: true}
	return s.janitor.Start()
}

func (s *Server) initialize(ctx context.Context, install func(*Server) error) error {
	if err := install(s); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.Done():
	}
	if !s.process.Succeeded() {
		return s.Err()
	}
	return nil
}

func (s *Server) socket() string { return filepath.Join(s.dir, "socket") }
func (s *Server) log() string    { return filepath.Join(s.dir, "log") }

func (s *Server) launch(program string, flags ...string) (err error) {
	cmd := exec.Command(program, slices.Concat(flags, []string{"--datadir=" + s.DataDir, "--tmpdir=" + s.dir, "--socket=" + s.socket()})...)
	cmd.ExtraFiles = []*os.File{s.lifeline}
	_ = os.Remove(s.log()) // only the last run's explains a failure
	s.process, err = proc.StartLogged(cmd, s.log())
	return err
}

func (s *Server) connect(ctx context.Context) error {
	config := mysql.NewConfig()
	config.User, config.Net, config.Addr, config.InterpolateParams, config.Logger = "root", "unix", s.socket(), true, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return err
	}
	for s.DB = sql.OpenDB(connector); s.DB.PingContext(ctx) != nil; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.Done():
			return s.Err()
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

// Done is closed once the server has ended.
func (s *Server) Done() <-chan struct{} { return s.process.Done() }

// Err says why the server ended by itself.
func (s *Server) Err() error {
	return fmt.Errorf("mysqld ended with %w:\n%s", s.process.Unprompted(), proc.LogTail(s.log()))
}

// lastWords matches a log from where the server begins to report its own crash.
var lastWords = regexp.MustCompile(`(?s)[^\n]*(Assertion failure|got signal).*`)

// reportCrash explains what clients have seen only as lost connections.
func (s *Server) reportCrash() {
	log, _ := os.ReadFile(s.log())
	if words := lastWords.Find(log); words != nil {
		fmt.Fprintf(os.Stderr, "%s has crashed:\n%.8000s\n", s.program, words)
	} else if s.DB != nil && s.process.Unprompted() != nil {
		fmt.Fprintln(os.Stderr, s.Err())
	}
}

// Close kills the server, and returns once its data is gone. It prints the log's end if the server has died by itself.
func (s *Server) Close() {
	if s.process != nil {
		s.process.Kill()
		s.reportCrash()
	}
	if s.DB != nil {
		_ = s.DB.Close()
	}
	_ = s.lifeline.Close()
	_ = s.janitor.Wait()
}
