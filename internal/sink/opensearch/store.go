package opensearch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

const (
	// stateIndex has a document for each pattern.
	stateIndex = "fairfeed"
	// inspectInterval is how often the indexes are inspected while the watermark stands still.
	inspectInterval = 5 * time.Second
)

const loadTries = 8

var loading = wait.Backoff{First: 50 * time.Millisecond, Max: time.Second}

type object = map[string]any

// document is the state. It is a stored format, which docs/internals/sinks.md describes.
type document struct {
	Subscription string `json:"subscription"`
	Watermark    uint64 `json:"watermark,string,omitempty"`
	// Indexes has the identity of each that was written to, by its place.
	Indexes map[string]string `json:"indexes"`
	// Histories has a digest of the histories of its shards, once they have all been seen.
	Histories map[string]string `json:"histories"`
	Entries   map[string]string `json:"entries"`
}

// revision is a document's. It is zero if there is none.
type revision struct {
	Number int64 `json:"_seq_no"`
	Term   int64 `json:"_primary_term"`
}

// store is a keyed.Store. If the state is restored its revision changes, and if an index is deleted its alias goes, so the next call fails.
type store struct {
	*server
	*destination.JSONClient
	subscription string
	// start is that of the stream.
	start       destination.Version
	inspectedAt time.Time
	// publishing gets the outcome of the watermark that is on its way, and is nil if none is.
	publishing chan error
	// published is the last that was sent on its way.
	published uint64

	// mu is held through requests.
	mu       sync.Mutex
	state    document
	revision revision

	// openedMu is held through none, since every write needs it.
	openedMu sync.Mutex
	opened   map[string]index
	// unrefreshed has the places with writes that searches may not see yet.
	unrefreshed map[string]bool
}

func isMissing(err error) bool {
	answer, _ := errors.AsType[destination.StatusError](err)
	return answer.Code == http.StatusNotFound && (strings.Contains(answer.Body, "index_not_found_exception") || strings.Contains(answer.Body, `"found":false`))
}

func (s *store) statePath() string { return stateIndex + "/_doc/" + url.PathEscape(s.pattern) }

// Load marks each index that has been deleted or replaced, so that the driver fills it again.
func (s *store) Load(ctx context.Context) (map[string][]byte, error) {
	var stored struct {
		revision
		Source document `json:"_source"`
	}
	stored.Source = document{Indexes: map[string]string{}, Histories: map[string]string{}, Entries: map[string]string{}}
	// Another sink may be creating the index just now. A write would wait for its shard, but a read does not.
	for tries := 1; ; tries++ {
		err := s.Call(ctx, http.MethodGet, s.statePath()+"?preference=_primary", nil, &stored)
		if err == nil || isMissing(err) {
			break
		}
		if answer, _ := errors.AsType[destination.StatusError](err); answer.Code != http.StatusServiceUnavailable || tries == loadTries || !loading.Sleep(ctx, tries) {
			return nil, err
		}
	}
	s.state, s.revision, s.unrefreshed = stored.Source, stored.revision, map[string]bool{}
	lost, _, err := s.findLost(ctx)
	for _, place := range lost {
		s.state.Watermark = 0
		delete(s.state.Indexes, place)
		delete(s.state.Histories, place)
		s.state.Entries[keyed.SpoiledPrefix+place] = keyed.SpoiledValue
	}
	for place := range s.state.Indexes {
		s.unrefreshed[place] = true
	}
	s.published = s.state.Watermark
	entries := map[string][]byte{}
	for name, value := range s.state.Entries {
		entries[name] = []byte(value)
	}
	return entries, err
}

// storeLocked fails unless the state is as this store last saw it.
func (s *store) storeLocked(ctx context.Context) error {
	condition := fmt.Sprintf("?if_seq_no=%d&if_primary_term=%d", s.revision.Number, s.revision.Term)
	if s.revision == (revision{}) {
		condition = "?op_type=create"
	}
	return s.Call(ctx, http.MethodPut, s.statePath()+condition, &s.state, &s.revision)
}

// provideStateIndex also mends one that the server has made for a write of the last owner's, which would map each entry as a field.
func (s *store) provideStateIndex(ctx context.Context) error {
	if s.revision == (revision{}) {
		if err := s.create(ctx, stateIndex, object{"settings": object{"auto_expand_replicas": "0-2"}, "mappings": object{"enabled": false}}); err != nil {
			return err
		}
	}
	if _, d, err := s.describe(ctx, stateIndex); err != nil || d.Mappings.Enabled != nil || d.Mappings.Dynamic != nil {
		return err
	}
	return s.Call(ctx, http.MethodPut, stateIndex+"/_mapping", object{"dynamic": false}, nil)
}

// create leaves an index that exists.
func (s *store) create(ctx context.Context, index string, body object) error {
	err := s.Call(ctx, http.MethodPut, url.PathEscape(index), body, nil)
	if answer, _ := errors.AsType[destination.StatusError](err); strings.Contains(answer.Body, "resource_already_exists_exception") {
		return nil
	}
	return err
}

func (s *store) Claim(ctx context.Context, was, next []byte) error {
	if !bytes.Equal(was, []byte(s.state.Entries[keyed.OwnerEntry])) {
		return errors.New("another owner has claimed the sink's state")
	}
	if err := s.provideStateIndex(ctx); err != nil {
		return err
	}
	s.state.Subscription = s.subscription
	return s.Save(ctx, []keyed.Entry{{Name: keyed.OwnerEntry, Value: next}})
}

func (s *store) Save(ctx context.Context, entries []keyed.Entry) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entry := range entries {
		if s.state.Entries[entry.Name] = string(entry.Value); entry.Value == nil {
			delete(s.state.Entries, entry.Name)
		}
	}
	return s.storeLocked(ctx)
}

// Publish does not wait for a refresh, since no row is sent meanwhile. It passes over the watermarks that come during one.
func (s *store) Publish(ctx context.Context, watermark uint64, _ destination.Version) error {
	withdraws := watermark == 0 && s.published != 0
	if s.publishing != nil && len(s.publishing) == 0 && !withdraws {
		return nil
	}
	if err := s.awaitPublishing(); err != nil || watermark == s.published && time.Since(s.inspectedAt) < inspectInterval {
		return err
	}
	var places []string
	if watermark > s.published {
		s.openedMu.Lock()
		places = slices.Collect(maps.Keys(s.unrefreshed))
		clear(s.unrefreshed)
		s.openedMu.Unlock()
	}
	if s.published, s.inspectedAt = watermark, time.Now(); withdraws {
		return s.storeWatermark(ctx, 0)
	}
	outcome := make(chan error, 1)
	s.publishing = outcome
	go func() { outcome <- contain.Run(func() error { return s.show(ctx, watermark, places) }) }()
	return nil
}

func (s *store) awaitPublishing() (err error) {
	if s.publishing != nil {
		err, s.publishing = <-s.publishing, nil
	}
	return err
}

// show needs proof that each table's index is still the one that was written to.
func (s *store) show(ctx context.Context, watermark uint64, unrefreshed []string) error {
	// The inspection judges an index that is closed or missing.
	if err := s.refresh(ctx, "?ignore_unavailable=true", unrefreshed...); err != nil {
		return err
	}
	lost, unproved, err := s.findLost(ctx)
	if err == nil && len(unproved) > 0 {
		unproved, err = s.keepThoseOfTables(unproved)
	}
	switch {
	case err != nil:
		return err
	case len(lost) > 0:
		return fmt.Errorf("index %s has been deleted or replaced, or has lost a shard, and will be filled again", lost[0])
	case len(unproved) > 0:
		return fmt.Errorf("index %s is closed or lacks a primary shard, so the watermark waits; open it, mend it or delete it", unproved[0])
	}
	return s.storeWatermark(ctx, watermark)
}

// keepThoseOfTables leaves out the places that the watermark says nothing of, such as a dropped table's.
func (s *store) keepThoseOfTables(places []string) ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hasTable, err := keyed.PlacesOfTables(s.state.Entries)
	return slices.DeleteFunc(places, func(place string) bool { return !hasTable[place] }), err
}

func (s *store) storeWatermark(ctx context.Context, watermark uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Watermark = watermark
	return s.storeLocked(ctx)
}

func (s *store) Close() {
	_ = s.awaitPublishing() // Its context has ended.
	s.JSONClient.Close()
}

// shards is how a request has fared with them.
type shards struct{ Failed int }

// refresh lets searches see all that was written.
func (s *store) refresh(ctx context.Context, query string, places ...string) error {
	for _, some := range paths(places) {
		var answer struct {
			Shards shards `json:"_shards"`
		}
		if err := s.Call(ctx, http.MethodPost, some+"/_refresh"+query, nil, &answer); err != nil {
			return err
		}
		if answer.Shards.Failed > 0 {
			return fmt.Errorf("%d shards of %.300s could not be refreshed", answer.Shards.Failed, some)
		}
	}
	return nil
}
