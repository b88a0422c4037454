// Package server is a puller's one port. It serves gRPC and, over HTTP, the
// JSON API, the status page, metrics, health checks and profiles.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/soheilhy/cmux"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

const (
	// How long a new connection may take to say what it wants.
	greetingTimeout = 10 * time.Second
	// How long HTTP streams get to write their last line.
	farewellTimeout = time.Second
	pipeBytes       = 256 << 10
)

// Config says where to listen and whom to let in.
type Config struct {
	Listen string
	// Advertise is where others reach this puller. By default it follows from Listen.
	Advertise string
	// AllowHosts lists further names under which HTTP is served without tokens.
	AllowHosts []string
	// Insecure permits an address other than loopback without TLS and tokens.
	Insecure bool
	Guard    *security.Guard
	Metrics  *prometheus.Registry
	Logger   *slog.Logger
}

// Puller is what a Server exposes: a puller, or a process that does one of its jobs.
type Puller interface {
	Register(grpc.ServiceRegistrar)
	// Run returns once ctx ends. It calls fail if the process must stop.
	Run(ctx context.Context, fail func(error))
	// Drain hands the puller's work to the others, and calls advanced whenever that gets further. ctx ends if it stalls.
	Drain(ctx context.Context, advanced func()) error
	// Ready says why the puller should get no traffic, or nil.
	Ready() error
	// API gathers the status page and the cluster's metrics. It is nil in a gateway, and in a process that runs only sinks.
	API() fairfeedv1.FairfeedServer
	// HeapBytes and Copies are as in memory.Config.
	HeapBytes() int64
	Copies(request any) memory.Size
	// Sense wraps the listener of TCP connections, whose queues say when the link is full.
	Sense(net.Listener) net.Listener
}

// Server holds the port.
type Server struct {
	config   Config
	listener *net.TCPListener
	draining atomic.Bool
}

// Listen takes the port, so that a puller that could not serve never joins the cluster.
func Listen(config Config) (*Server, error) {
	addr, err := net.ResolveTCPAddr("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("--listen wants HOST:PORT: %w", err)
	}
	if err := checkExposure(addr, config); err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	if config.Advertise, err = advertised(config, listener.Addr().(*net.TCPAddr)); err == nil {
		err = config.Guard.CheckCertificate(config.Advertise)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &Server{config: config, listener: listener}, nil
}

// Advertise returns the address at which others reach this puller.
func (s *Server) Advertise() string { return s.config.Advertise }

// Close frees the port, for when Serve is never reached.
func (s *Server) Close() { _ = s.listener.Close() }

// Serve runs the puller behind the port. When ctx ends it drains the puller,
// still serving but no longer ready, and then stops. It returns early only on a failure.
func (s *Server) Serve(ctx context.Context, puller Puller) error {
	defer s.Close()
	pipe := bufconn.Listen(pipeBytes)
	self, err := dialPipe(pipe)
	if err != nil {
		return err
	}
	defer self.Close()
	memoryGuard := memory.New(memory.Config{
		HeapBytes: puller.HeapBytes(), Copies: puller.Copies, Caller: s.config.Guard.Caller, Logger: s.config.Logger, Metrics: s.config.Metrics,
	})
	httpServer, err := s.newHTTPServer(puller, memoryGuard, fairfeedv1.NewFairfeedClient(self))
	if err != nil {
		return err
	}
	grpcServer := s.newGRPCServer(puller, memoryGuard)
	mux := s.newMux(memoryGuard.Listener(puller.Sense(watchingListener{s.listener})))
	grpcListener, httpListener := mux.Match(cmux.HTTP2()), mux.Match(cmux.Any())

	// The first part to return ends the others, and its error is the cause.
	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	working, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	var parts, pulling sync.WaitGroup
	parts.Go(func() { stop(grpcServer.Serve(grpcListener)) })
	parts.Go(func() { stop(grpcServer.Serve(pipe)) })
	parts.Go(func() { stop(httpServer.Serve(httpListener)) })
	pulling.Go(func() { puller.Run(working, stop) })
	parts.Go(func() { s.config.Guard.Run(working, s.config.Advertise, s.config.Logger) })
	parts.Go(func() { memoryGuard.Run(working) })
	// Not awaited: it would wait out greetingTimeout for a browser's unused connection.
	go func() { stop(mux.Serve()) }()
	s.config.Logger.Info("serving", "address", s.Advertise(), "listen", s.listener.Addr().String(),
		"tls", s.config.Guard.Encrypts(), "tokens", s.config.Guard.Authenticates())

	select {
	case <-ctx.Done():
	case <-running.Done():
	}
	var failure error
	err = s.stopInTime(running, func(ctx context.Context, advanced func()) { s.drain(ctx, puller, advanced) }, func() {
		if failure = context.Cause(running); failure != nil {
			stopWork()
			pulling.Wait() // It has not been drained, and a closed connection would free its consumer's lease.
		}
		// Connections close before the puller stops, so every stream ends with UNAVAILABLE.
		grpcServer.Stop()
		closeHTTP(httpServer)
		stopWork()
		pulling.Wait()
		parts.Wait()
	})
	if err != nil {
		return err
	}
	return failure
}

// newMux splits the port by protocol. HTTP/2 is left to gRPC's own transport,
// which takes a third less CPU than net/http's.
func (s *Server) newMux(listener net.Listener) cmux.CMux {
	if s.config.Guard.Encrypts() {
		listener = newTLSListener(listener, s.config.Guard.ServerTLS(), s.config.Logger)
	}
	mux := cmux.New(listener)
	mux.SetReadTimeout(greetingTimeout)
	return mux
}

// drain does nothing after a failure.
func (s *Server) drain(ctx context.Context, puller Puller, advanced func()) {
	if ctx.Err() != nil {
		return
	}
	s.draining.Store(true)
	s.config.Logger.Info("draining; signal again to stop at once")
	if err := puller.Drain(ctx, advanced); err != nil {
		s.config.Logger.Warn("stopping before the hand-over finished", "error", err)
	}
}

func closeHTTP(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), farewellTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close() // Its only errors are from the listener, which is closed already.
	}
}
