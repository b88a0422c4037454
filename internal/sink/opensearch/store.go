package opensearch

import (
	"bytes"
	"cmp"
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
	// inspectInterval is how soon the sink notices that an idle table's index is gone.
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
	Entries map[string]string `json:"entries"`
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

	mu       sync.Mutex
	state    document
	revision revision
	opened   map[string]*index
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
	stored.Source = document{Indexes: map[string]string{}, Entries: map[string]string{}}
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
	lost, err := s.findLost(ctx)
	for _, place := range lost {
		s.state.Watermark = 0
		delete(s.state.Indexes, place)
		s.state.Entries[keyed.SpoiledPrefix+place] = keyed.SpoiledValue
	}
	for place := range s.state.Indexes {
		s.unrefreshed[place] = true
	}
	entries := map[string][]byte{}
	for name, value := range s.state.Entries {
		entries[name] = []byte(value)
	}
	return entries, err
}

// findLost returns the places whose indexes have been deleted or replaced.
func (s *store) findLost(ctx context.Context) (lost []string, _ error) {
	for place, identity := range s.state.Indexes {
		if _, found, err := s.describe(ctx, place); err != nil && !isMissing(err) {
			return nil, err
		} else if found.identity() != identity {
			lost = append(lost, place)
		}
	}
	s.inspectedAt = time.Now()
	return lost, nil
}

// storeLocked fails unless the state is as this store last saw it.
func (s *store) storeLocked(ctx context.Context) error {
	condition := fmt.Sprintf("?if_seq_no=%d&if_primary_term=%d", s.revision.Number, s.revision.Term)
	if s.revision == (revision{}) {
		condition = "?op_type=create"
		if err := s.create(ctx, stateIndex, object{"settings": object{"auto_expand_replicas": "0-2"}, "mappings": object{"enabled": false}}); err != nil {
			return err
		}
	}
	return s.Call(ctx, http.MethodPut, s.statePath()+condition, &s.state, &s.revision)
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
	if s.publishing != nil && len(s.publishing) == 0 && watermark != 0 {
		return nil
	}
	if err := s.awaitPublishing(); err != nil || watermark == s.state.Watermark {
		return err
	}
	if watermark == 0 {
		return s.show(ctx, 0, nil)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	places, outcome := slices.Collect(maps.Keys(s.unrefreshed)), make(chan error, 1)
	clear(s.unrefreshed)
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

func (s *store) show(ctx context.Context, watermark uint64, unrefreshed []string) error {
	if err := s.refresh(ctx, unrefreshed...); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.inspectedAt) >= inspectInterval {
		if lost, err := s.findLost(ctx); err != nil || len(lost) > 0 {
			return cmp.Or(err, fmt.Errorf("the indexes %q have been deleted or replaced, and will be filled again", lost))
		}
	}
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
func (s *store) refresh(ctx context.Context, places ...string) error {
	for some := range slices.Chunk(places, 10) { // A request's line may have 4 KiB.
		var answer struct {
			Shards shards `json:"_shards"`
		}
		if err := s.Call(ctx, http.MethodPost, url.PathEscape(strings.Join(some, ","))+"/_refresh", nil, &answer); err != nil {
			return err
		}
		if answer.Shards.Failed > 0 {
			return fmt.Errorf("%d shards of %s could not be refreshed", answer.Shards.Failed, some)
		}
	}
	return nil
}
