package postgres

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestAServerBeyondLoopbackIsVerifiedUnlessTheURISaysOtherwise(t *testing.T) {
	for uri, want := range map[string]sslMode{
		"db1/shop?":                    sslVerifyFull,
		"192.0.2.10/shop?":             sslVerifyFull,
		"[2001:db8::1]/shop?":          sslVerifyFull,
		"localhost.example/shop?":      sslVerifyFull,
		"127.0.0.1/shop?ca=secret:ca&": sslVerifyFull,
		"db1/shop?sslmode=prefer&":     sslPrefer,
		"localhost/shop?":              sslPrefer,
		"127.0.0.2:5433/shop?":         sslPrefer,
		"[::1]/shop?":                  sslPrefer,
	} {
		if got := sinktest.Parse(t, Parse, "postgres://"+uri+"table=t").(*postgres).sslMode; got != want {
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
