package server

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/jsonapi"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/front/statuspage"
)

const observers = security.Admin | security.Monitor

func (s *Server) newHTTPServer(puller Puller, memoryGuard *memory.Guard, self fairfeedv1.FairfeedClient) (*http.Server, error) {
	api, err := jsonapi.New(self, memoryGuard)
	if err != nil {
		return nil, err
	}
	cluster := monitor.New(puller.API())
	cluster.RegisterMetrics(s.config.Metrics)
	s.config.Guard.RegisterMetrics(s.config.Metrics)
	s.config.Metrics.MustRegister(panicCounter)
	errorLog := slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn)
	metrics := promhttp.HandlerFor(s.config.Metrics, promhttp.HandlerOpts{ErrorLog: errorLog, ErrorHandling: promhttp.ContinueOnError})
	page := s.allow(observers, statuspage.New(cluster, s.Advertise()))
	if puller.API() == nil {
		page = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "This process is no puller. Any puller has the status page.", http.StatusNotFound)
		})
	}

	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.Handle("GET /readyz", s.readiness(puller))
	// Any site may link to the page: it changes nothing, and cannot be framed or read from there.
	mux.Handle("GET /{$}", page)
	mux.Handle("GET /assets/", page)
	mux.Handle("GET /metrics", sameOrigin(s.allow(observers, metrics)))
	mux.Handle("/debug/pprof/", sameOrigin(s.allow(security.Admin, profiles())))
	// The gRPC server behind it checks each call's role.
	mux.Handle("/v1/", sameOrigin(s.allow(security.AnyRole, api)))
	return &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: greetingTimeout,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          errorLog,
	}, nil
}

// allow lets through the requests that name this puller and have one of the roles.
func (s *Server) allow(roles security.Role, next http.Handler) http.Handler {
	return checked(next, func(r *http.Request) error { return s.admit(r, roles) })
}

func (s *Server) admit(r *http.Request, roles security.Role) error {
	advertised, _, _ := net.SplitHostPort(s.config.Advertise)
	listening, _, _ := net.SplitHostPort(s.config.Listen)
	if err := s.config.Guard.CheckHost(r, append([]string{advertised, listening}, s.config.AllowHosts...)); err != nil {
		return err
	}
	return s.config.Guard.Admit(r, roles)
}

func sameOrigin(next http.Handler) http.Handler { return checked(next, security.CheckOrigin) }

func checked(next http.Handler, check func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		err := check(r)
		if err == nil {
			next.ServeHTTP(w, r)
			return
		}
		if status.Code(err) == codes.Unauthenticated {
			w.Header().Set("WWW-Authenticate", `Basic realm="fairfeed: any user name, and a token as the password"`)
		}
		jsonapi.WriteError(w, r, err)
	})
}

// readiness answers anyone, since probes carry no token, but gives the reason only to an observer.
func (s *Server) readiness(puller Puller) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := puller.Ready()
		if s.draining.Load() {
			err = errors.New("draining")
		}
		switch {
		case err == nil:
			fmt.Fprintln(w, "ok")
		case s.admit(r, observers) == nil:
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		}
	})
}

func profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/cmdline", pprof.Cmdline)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
