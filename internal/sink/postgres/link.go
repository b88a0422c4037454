package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// link is a connection that saves round trips. A statement whose result nobody needs waits for the next, which then also has its error.
// Only Exec and Query prepare theirs, which pays for those that carry rows.
type link struct {
	*pgx.Conn
	held *pgx.Batch
}

// later takes one statement.
func (c *link) later(sql string, args ...any) *pgx.QueuedQuery {
	if c.held == nil {
		c.held = new(pgx.Batch)
	}
	return c.held.Queue(sql, args...)
}

// send runs the statements that wait, and then some more.
func (c *link) send(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		c.later(sql)
	}
	held := c.held
	if c.held = nil; held == nil {
		return nil
	}
	return c.SendBatch(ctx, held).Close()
}

func (c *link) Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error) {
	if err := c.send(ctx); err != nil {
		return pgconn.CommandTag{}, err
	}
	return c.Conn.Exec(ctx, sql, append([]any{pgx.QueryExecModeCacheStatement}, args...)...)
}

// collect returns the rows of a query that carries rows itself.
func collect[T any](ctx context.Context, c *link, to pgx.RowToFunc[T], sql string, args ...any) ([]T, error) {
	if err := c.send(ctx); err != nil {
		return nil, err
	}
	rows, _ := c.Query(ctx, sql, append([]any{pgx.QueryExecModeCacheStatement}, args...)...)
	return pgx.CollectRows(rows, to)
}

// read returns the rows of any other, as structs.
func read[T any](ctx context.Context, c *link, sql string, args ...any) (all []T, _ error) {
	c.later(sql, args...).Query(func(rows pgx.Rows) (err error) {
		all, err = pgx.CollectRows(rows, pgx.RowToStructByPos[T])
		return err
	})
	err := c.send(ctx)
	return all, err
}

func (c *link) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	return scanner(func(targets ...any) error {
		c.later(sql, args...).QueryRow(func(row pgx.Row) error { return row.Scan(targets...) })
		return c.send(ctx)
	})
}

type scanner func(targets ...any) error

func (s scanner) Scan(targets ...any) error { return s(targets...) }
