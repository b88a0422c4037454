// Package sinktest holds what the tests of each kind of sink share.
package sinktest

import (
	"context"
	"encoding/pem"
	"iter"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Source is the subscription of every Part.
var Source = destination.Source{Name: "orders", ID: 7}

// Part returns the only part of Source, whose session is always confirmed.
func Part(session uint64) destination.Part {
	return destination.Part{
		Source: Source, Generation: 1, Count: 1, Session: session,
		Report: func(error) {}, Pace: new(destination.Pace), Memory: budget.New(0),
		Unrouted: func(database, table string) (string, string) { return database, table },
		Scope: func() destination.Scope {
			return destination.Scope{Territory: keys.Share{Ranges: keys.Set{keys.Everything}}, Followed: keys.Set{keys.Everything}}
		},
		Catalog: destination.Catalog{
			Confirm:        func(context.Context) error { return nil },
			Epoch:          func() (uint64, error) { return 0, nil },
			TakenUnscanned: func(context.Context) (keys.Set, error) { return nil, nil },
			NoteAllSeen:    func(context.Context) error { return nil },
			Rescan:         func(context.Context, keys.Set) error { return nil },
			Knows:          func(context.Context, string, uint64) (bool, error) { return false, nil },
			Vouch:          func(destination.Holdings) ([]byte, error) { return []byte("voucher"), nil },
			FindClaim:      func(context.Context, string, uint64) (_, _ bool, _ error) { return true, false, nil },
			Delivers:       func(context.Context, string, uint64) (bool, error) { return false, nil },
		},
		Numbers: destination.Numbers{Reserve: func(context.Context, uint64) (func(context.Context, uint64), error) {
			return func(context.Context, uint64) {}, nil
		}},
		Refuse: func(c *change.Change, reason error) error {
			return destination.Permanentf("key %.200q at %d: %w", c.Key, c.CommitTS, reason)
		},
	}
}

// Owe has each of part's streams begin with the rows of some keys to come.
func Owe(part *destination.Part, owed func() keys.Set) {
	former := part.Scope
	part.Scope = func() destination.Scope {
		scope := former()
		scope.Owed = owed()
		return scope
	}
}

// PassRefused makes part go on without the rows that are refused. The result lists their keys.
func PassRefused(part *destination.Part) (refused func() []string) {
	var mu sync.Mutex
	var keys []string
	part.Refuse = func(c *change.Change, _ error) error {
		mu.Lock()
		defer mu.Unlock()
		keys = append(keys, string(c.Key))
		return nil
	}
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(slices.Values(keys))
	}
}

// Environment returns empty directories, but for secrets.
func Environment(t testing.TB, secrets map[string]string) destination.Environment {
	env := destination.Environment{FileDir: t.TempDir(), SecretDir: t.TempDir(), TempDir: t.TempDir()}
	for name, text := range secrets {
		Must(t, os.WriteFile(filepath.Join(env.SecretDir, name), []byte(text), 0o600))
	}
	return env
}

// Authority returns the PEM certificate that verifies server.
func Authority(server *httptest.Server) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
}

// Parse parses a valid URI.
func Parse(t testing.TB, parse func(*url.URL, *destination.Params) (destination.Destination, error), text string) destination.Destination {
	t.Helper()
	uri, err := url.Parse(text)
	Must(t, err)
	params := destination.NewParams(uri.RawQuery)
	parsed, err := parse(uri, params)
	Must(t, err, params.Err())
	return parsed
}

// Check returns only the error of a check.
func Check(t testing.TB, d destination.Destination, env destination.Environment, source destination.Source) error {
	_, err := d.Check(t.Context(), env, source)
	return err
}

// Open returns a writer that is closed when the test ends.
func Open(t testing.TB, d destination.Destination, env destination.Environment, part destination.Part) destination.Writer {
	t.Helper()
	writer, err := d.Open(t.Context(), env, part)
	Must(t, err)
	t.Cleanup(writer.Close)
	return writer
}

// Changes makes a put of each KEY=VALUE, and a delete of each KEY. Their timestamps count from 1.
func Changes(texts ...string) iter.Seq[change.Change] {
	var changes []change.Change
	for i, text := range texts {
		key, value, put := strings.Cut(text, "=")
		c := change.Change{Key: []byte(key), CommitTS: uint64(i + 1), Op: fairfeedv1.Change_DELETE}
		if put {
			c.Op, c.Value = fairfeedv1.Change_PUT, []byte(value)
		}
		changes = append(changes, c)
	}
	return slices.Values(changes)
}

// Must ends the test at the first error.
func Must(t testing.TB, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

// Fails checks that err says want.
func Fails(t testing.TB, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error that says %q", err, want)
	}
}

// Stops checks that err says want, and is permanent.
func Stops(t testing.TB, err error, want string) {
	t.Helper()
	Fails(t, err, want)
	if !destination.IsPermanent(err) {
		t.Errorf("%v would be retried", err)
	}
}
