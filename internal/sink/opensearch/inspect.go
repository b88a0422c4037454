package opensearch

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// paths joins the names of indexes into as few paths as will do. A request's line may have 4 KiB.
func paths(names []string) (joined []string) {
	const mostBytes = 3500
	for _, name := range names {
		name = url.PathEscape(name)
		if last := len(joined) - 1; last >= 0 && len(joined[last])+len(name) < mostBytes {
			joined[last] += "," + name
		} else {
			joined = append(joined, name)
		}
	}
	return joined
}

// findLost returns the places whose indexes have been deleted, replaced or given an empty or stale shard, and those of which that cannot be told.
// It takes two requests for a hundred indexes or so, and no write waits for them.
func (s *store) findLost(ctx context.Context) (lost, unproved []string, _ error) {
	s.mu.Lock()
	places := slices.Sorted(maps.Keys(s.state.Indexes))
	s.mu.Unlock()
	found, err := s.inspect(ctx, places)
	if err != nil {
		return nil, nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, place := range places {
		switch now, known := found[place], s.state.Histories[place]; {
		case now.identity != s.state.Indexes[place]:
			lost = append(lost, place)
		case now.history == "":
			unproved = append(unproved, place)
		case known == "":
			s.state.Histories[place] = now.history
		case known != now.history:
			lost = append(lost, place)
		}
	}
	return lost, unproved, nil
}

// inspection is zero for an index that is missing. Its history is empty unless every primary shard has answered.
type inspection struct{ identity, history string }

type statistics struct {
	Indices map[string]struct {
		Shards map[string][]struct {
			Routing struct{ Primary bool }
			Commit  struct {
				Data struct {
					History string `json:"history_uuid"`
				} `json:"user_data"`
			}
		}
	}
}

const statisticsQuery = "/_stats/docs?level=shards&ignore_unavailable=true" +
	"&filter_path=indices.*.shards.*.routing.primary,indices.*.shards.*.commit.user_data.history_uuid"

// inspect returns what it finds of some places, by the names and the aliases of their indexes.
func (s *store) inspect(ctx context.Context, places []string) (map[string]inspection, error) {
	found := map[string]inspection{}
	for _, path := range paths(places) {
		var described map[string]description
		var stats statistics
		if err := s.Call(ctx, http.MethodGet, path+"?ignore_unavailable=true", nil, &described); err != nil {
			return nil, err
		}
		if err := s.Call(ctx, http.MethodGet, path+statisticsQuery, nil, &stats); err != nil {
			return nil, err
		}
		for name, d := range described {
			if err := d.checkDurable(name); err != nil {
				return nil, err
			}
			found[name] = inspection{d.identity(), stats.history(name, d.Settings.Index.Shards)}
			for alias := range d.Aliases {
				if other, isShared := found[alias]; isShared && other != found[name] {
					found[alias] = inspection{} // The next write says why that will not do.
				} else {
					found[alias] = found[name]
				}
			}
		}
	}
	return found, nil
}

func (s statistics) history(index string, shards int) string {
	var all []byte
	for number := range shards {
		had := len(all)
		for _, replica := range s.Indices[index].Shards[strconv.Itoa(number)] {
			if replica.Routing.Primary && len(all) == had { // One that moves is listed twice.
				all = append(all, replica.Commit.Data.History...)
			}
		}
		if len(all) == had {
			return ""
		}
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(all))
}
