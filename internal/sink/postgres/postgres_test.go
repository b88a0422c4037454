package postgres

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestAServerBeyondLoopbackIsVerifiedUnlessTheURISaysOtherwise(t *testing.T) {
	for uri, want := range map[string]string{
		"db1/shop?":                    "verify-full",
		"192.0.2.10/shop?":             "verify-full",
		"[2001:db8::1]/shop?":          "verify-full",
		"localhost.example/shop?":      "verify-full",
		"127.0.0.1/shop?ca=secret:ca&": "verify-full",
		"db1/shop?sslmode=prefer&":     "prefer",
		"localhost/shop?":              "prefer",
		"127.0.0.2:5433/shop?":         "prefer",
		"[::1]/shop?":                  "prefer",
	} {
		if got := sinktest.Parse(t, Parse, "postgres://"+uri+"table=t").(*postgres).SSLMode; got != want {
			t.Errorf("%s has sslmode=%s, want %s", uri, got, want)
		}
	}
}

func TestThePlannersMessagesAreNotTakenForATriggers(t *testing.T) {
	for file, shown := range map[string]bool{"plancat.c": true, "plancache.c": true, "pl_exec.c": false, "plpy_elog.c": false} {
		failure := &pgconn.PgError{Code: "55000", Message: "the message", File: file}
		if got := withholdValues(failure).Error(); strings.Contains(got, ": the message") != shown {
			t.Errorf("an error from %s reads %q", file, got)
		}
	}
}
