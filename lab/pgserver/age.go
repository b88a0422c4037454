package pgserver

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Age restarts the server about left transaction ids before it stops giving them out, for fear of wraparound.
// A prepared transaction keeps VACUUM from helping, so the server needs max_prepared_transactions.
func (s *Server) Age(ctx context.Context, left int) error {
	const (
		safetyMargin = 3_000_000
		// A file of pg_xact has two bits for each id.
		idsPerFile = 1 << 20
	)
	const hold = "UPDATE pg_database SET datallowconn = true; BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'forgotten'"
	if err := s.Restore(ctx, Database, hold); err != nil {
		return err
	}
	ask := func(sql string) (string, error) {
		return s.runClient(ctx, Database, sql, "psql", "--no-psqlrc", "--quiet", "--tuples-only", "--no-align")
	}
	names, err := ask("SELECT datname FROM pg_database")
	if err != nil {
		return err
	}
	for name := range strings.FieldsSeq(names) {
		if err := s.Restore(ctx, name, "VACUUM FREEZE"); err != nil {
			return err
		}
	}
	answer, err := ask("CHECKPOINT; SELECT min(datfrozenxid::text::bigint) FROM pg_database")
	if err != nil {
		return err
	}
	oldest, err := strconv.Atoi(strings.TrimSpace(answer))
	if err != nil {
		return err
	}
	s.Kill()
	next := oldest + math.MaxInt32 - safetyMargin - left
	if err := os.Remove(filepath.Join(s.dir, "data", "postmaster.pid")); err != nil {
		return err
	}
	if out, err := s.command("pg_resetwal", "-f", "-x", strconv.Itoa(next), "-u", strconv.Itoa(oldest), "data").CombinedOutput(); err != nil {
		return fmt.Errorf("pg_resetwal: %w\n%s", err, out)
	}
	if err := s.WriteFile(fmt.Sprintf("pg_xact/%04X", next/idsPerFile), strings.Repeat("\x00", idsPerFile/4)); err != nil {
		return err
	}
	return s.Start(ctx)
}
