package postgres

import (
	"context"
	"encoding/hex"
	"fmt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// frozen is the destination.Copy of a table of raw keys.
type frozen struct {
	session     replica.Scanner
	table       table
	checkpoints []destination.Checkpoint
	leftOut     [][]byte
}

func (p *postgres) Freeze(ctx context.Context, env destination.Environment, source destination.Source, _ *scratch.Disk) (destination.Copy, error) {
	s, err := p.open(ctx, env, replica.ComparisonName(), func(error) {})
	if err != nil {
		return nil, err
	}
	f := &frozen{table: p.table}
	err = s.watch(func() error {
		// The lock precedes the snapshot, to which a table that was rewritten in between would look empty.
		if _, err := s.conn.Exec(s.ctx, beginFrozen(replica.LeaseTerm)+"; LOCK TABLE "+p.table.rows()+" IN ACCESS SHARE MODE"); err != nil {
			return err
		}
		f.checkpoints, err = read[destination.Checkpoint](s.ctx, s.conn, "SELECT position, resume_ts, coalesce(watermark, partial_watermark, 0) FROM "+
			p.table.progress()+" WHERE kept_table = to_regclass($1) AND subscription_id = $2 ORDER BY part", p.table.rows(), source.ID)
		if err != nil {
			return err
		}
		return s.conn.QueryRow(s.ctx, "SELECT ARRAY(SELECT unnest(left_out) FROM "+p.table.progress()+")").Scan(&f.leftOut)
	})
	if err != nil {
		s.Close()
		return nil, p.explain(err)
	}
	f.session = replica.Renew(ctx, s)
	return f, nil
}

func (f *frozen) Checkpoints() []destination.Checkpoint { return f.checkpoints }

// entry takes what readers see in the column key too, since in JSON that is not the primary key.
func (f *frozen) entry(key, shownKey, value []byte) destination.Entry {
	if f.table.valueType == "jsonb" {
		value = jsontext.AppendCanonical(nil, value)
	}
	if f.table.keyType == "jsonb" {
		value = append(append(jsontext.AppendCanonical(nil, shownKey), 0), value...)
	}
	return destination.Entry{Key: key, Digest: destination.Digest(value)}
}

func (f *frozen) Expect(c *change.Change, _ *fairfeedv1.Table, _ []row.Value) destination.Entry {
	return f.entry(c.Key, c.Key, c.Value)
}

func (f *frozen) Scan(_ func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	bytesOf := func(sqlType string, cell []byte) []byte {
		if sqlType == "bytea" && cell != nil {
			cell, _ = hex.AppendDecode(cell[:0], cell[len(`\x`):])
		}
		return cell
	}
	key, shownKey := f.table.primaryKey(), "NULL"
	if f.table.keyType == "jsonb" {
		shownKey = "key::jsonb"
	}
	var entry destination.Entry
	query := fmt.Sprintf("SELECT %s::%s, %s, value::%s FROM %s", key.name, key.sqlType, shownKey, f.table.valueType, f.table.rows())
	return f.session.Scan(query, func(cells [][]byte) {
		entry = f.entry(bytesOf(key.sqlType, cells[0]), cells[1], bytesOf(f.table.valueType, cells[2]))
		if cells[2] == nil { // NULL is not an empty value.
			entry.Digest++
		}
		visit(&entry)
	})
}

func (f *frozen) Doubted() keys.Set { return replica.KeysLeftOut(f.leftOut) }

func (*frozen) NeedsReload(*fairfeedv1.Table, fairfeedv1.Difference_Kind) (bool, error) {
	return false, nil
}

func (f *frozen) Close() { f.session.Close() }
