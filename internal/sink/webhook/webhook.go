// Package webhook posts batches of changes to a URL, signed as Standard Webhooks.
package webhook

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

type webhook struct {
	url      url.URL
	encoding encoding.Options
	tls      destination.TLS

	signingSecret, authorization, path, query destination.Secret

	concurrency, batchRows, batchBytes int
	timeout, flushInterval             time.Duration
	watermarks, transactions           bool
	lateClears                         bool
}

// Parse reads an http or https URI, whose scheme may begin with "webhook-".
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	if uri.Hostname() == "" {
		return nil, errors.New("it has no host; write https://HOST/PATH")
	}
	w := &webhook{
		url:           url.URL{Scheme: strings.TrimPrefix(uri.Scheme, "webhook-"), Host: uri.Host, Path: uri.Path, RawPath: uri.RawPath},
		encoding:      encoding.Parse(params),
		signingSecret: params.Secret("signing-secret"),
		authorization: params.Secret("authorization"),
		path:          params.Secret("path"),
		query:         params.Secret("query"),
		tls:           params.TLS(),
		concurrency:   params.Int("concurrency", 8, 64),
		batchRows:     params.Int("batch-rows", 1000, 100_000),
		batchBytes:    params.Size("batch-bytes", 512<<10, 16<<20),
		timeout:       params.Duration("timeout", 15*time.Second, 5*time.Minute),
		flushInterval: params.Duration("flush-interval", time.Second, time.Hour),
		watermarks:    params.Bool("watermarks", false),
		lateClears:    params.Bool("late-clears", true),
		// This lets a receiver apply whole transactions. It is off because it leaves one request
		// in flight, and has each change wait for its watermark. See journal/tables-to-sinks.md.
		transactions: params.Bool("transactions", false),
	}
	if w.transactions {
		if w.concurrency = 1; params.Text("concurrency") != "" {
			params.Failf("transactions=true sends one request at a time, so leave out concurrency")
		}
	}
	params.Text("receiver") // The catalog reads it, to tell which webhooks may share keys.
	if w.url.Scheme == "http" && w.tls != (destination.TLS{}) {
		params.Failf("ca, cert and key need https")
	}
	if w.path != "" && strings.Trim(uri.Path, "/") != "" {
		params.Failf("path replaces the URI's own path, so leave that out")
	}
	return w, nil
}

func (w *webhook) Traits() destination.Traits {
	return destination.Traits{
		FlushInterval: w.flushInterval, Keys: true, PreviousValues: true, KeysOnly: !w.encoding.Debezium, PrimaryKeysOnly: true, Versions: true,
		Tables: w.encoding == encoding.Options{}, SharedTables: true, Transactions: w.transactions, KeyTransactions: w.transactions,
		Archives: true, ClearsFirst: !w.lateClears,
	}
}

// identity has the shape in its place, since a receiver stores nothing of ours: with another format it is another destination.
func (w *webhook) identity() destination.Identity {
	return destination.Identity{Place: fmt.Sprintf("%s%s%s with %s", w.url.Host, w.url.EscapedPath(), w.path, w.encoding.JSONShape())}
}

// Check posts one batch with no rows.
func (w *webhook) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	e, err := w.connect(env)
	if err != nil {
		return destination.Finding{}, err
	}
	defer e.close()
	_, err = e.post(ctx, emptyBatch(encoding.Notice{Subscription: source.Name}))
	return destination.Finding{Identity: w.identity()}, err
}
