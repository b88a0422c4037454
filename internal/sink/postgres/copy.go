package postgres

import (
	"context"
	"encoding/hex"
	"fmt"

	"github.com/jackc/pgx/v5"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// frozen is the destination.Copy of a table of raw keys.
type frozen struct {
	session     *session
	table       table
	checkpoints []destination.Checkpoint
}

func (p *postgres) Freeze(ctx context.Context, env destination.Environment, source destination.Source, _ *scratch.Disk) (destination.Copy, error) {
	s, err := p.open(ctx, env, "fairfeed verify", func(error) {})
	if err != nil {
		return nil, err
	}
	f := &frozen{session: s, table: p.table}
	err = s.watch(func() error {
		// The lock precedes the snapshot, to which a table that was rewritten in between would look empty.
		if _, err := s.conn.Exec(s.ctx, beginFrozen+"; SET LOCAL bytea_output = 'hex'; LOCK TABLE "+p.table.rows()+" IN ACCESS SHARE MODE"); err != nil {
			return err
		}
		result, _ := s.conn.Query(s.ctx, "SELECT position, resume_ts, coalesce(watermark, partial_watermark, 0) FROM "+p.table.progress()+
			" WHERE kept_table = to_regclass($1) AND subscription_id = $2 ORDER BY part", p.table.rows(), source.ID)
		f.checkpoints, err = pgx.CollectRows(result, pgx.RowToStructByPos[destination.Checkpoint])
		return err
	})
	if err != nil {
		s.Close()
		return nil, p.explain(err)
	}
	return f, nil
}

func (f *frozen) Checkpoints() []destination.Checkpoint { return f.checkpoints }

func (f *frozen) entry(key, value []byte) destination.Entry {
	if f.table.valueType == "jsonb" {
		value = jsontext.AppendCanonical(nil, value)
	}
	return destination.Entry{Key: key, Digest: destination.Digest(value)}
}

func (f *frozen) Expect(c *change.Change, _ *fairfeedv1.Table, _ []row.Value) destination.Entry {
	return f.entry(c.Key, c.Value)
}

func (f *frozen) Scan(_ func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	bytesOf := func(sqlType string, cell []byte) []byte {
		if sqlType == "bytea" && cell != nil {
			cell, _ = hex.AppendDecode(cell[:0], cell[len(`\x`):])
		}
		return cell
	}
	key := f.table.primaryKey()
	var entry destination.Entry
	return f.session.Scan(fmt.Sprintf("SELECT %s, value::%s FROM %s", key.name+"::"+key.sqlType, f.table.valueType, f.table.rows()), func(cells [][]byte) {
		entry = f.entry(bytesOf(key.sqlType, cells[0]), bytesOf(f.table.valueType, cells[1]))
		visit(&entry)
	})
}

// Discard is given none, since every row has its key.
func (f *frozen) Discard([]any) error { return nil }

func (f *frozen) Close() { f.session.Close() }
