package postgres

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAReplicasErrorsQuoteNoRow(t *testing.T) {
	for failure, shown := range map[*pgconn.PgError]bool{
		{Code: codeNoPrivilege, File: "pl_exec.c"}:      false,
		{Code: codeSyntax}:                              false,
		{Code: "42P01", Where: "PL/pgSQL function f()"}: false,
		{Code: "22P02", SchemaName: "pg_catalog"}:       false,
		{Code: codeNoPrivilege}:                         true,
		{Code: "42P01"}:                                 true,
	} {
		failure.Message = "WORD"
		if got := classify(failure).Error(); strings.Contains(got, "WORD") != shown {
			t.Errorf("%#v reads %q", failure, got)
		}
	}
}
