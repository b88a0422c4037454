package tables

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Packed excerpts may take one in packedShare of Config.MemoryBytes.
const packedShare = 2

// excerpt is the history of some tables, for those who must go over it more than once. It never changes.
type excerpt struct {
	// scope and former are what two lists of rules pick.
	scope, former schema.Scope
	// Its commits are packed if it took more than one step. packedBytes is their memory.
	history     schema.History
	packedBytes int64
}

type excerptKey struct {
	rules, former string
	from          uint64
}

// keptExcerpt lets a request that has run out of time go on where it was, and spares the next one the reading.
type keptExcerpt struct {
	*excerpt
	used time.Time
}

// keyOf joins them by a byte that no valid rule has.
func keyOf(rules []string) string { return strings.Join(rules, "\xff") }

// excerpt returns one from from or earlier, until to or later. With no rules, it has every table.
func (s *Service) excerpt(ctx context.Context, rules, former []string, from, to uint64) (*excerpt, error) {
	key := excerptKey{keyOf(rules), keyOf(former), from}
	e := s.longestExcerpt(key, nil)
	for e == nil || e.history.To < to {
		if e != nil {
			if err := s.checkExcerpt(e); err != nil {
				return nil, err
			}
			from = e.history.To
		}
		k, err := s.step(ctx, from, to)
		if err != nil {
			return nil, err
		}
		if e == nil {
			e = &excerpt{scope: schema.Everything, former: k.selection(former).scope, history: k.history.Until(k.to)}
			if len(rules) > 0 {
				e.scope = k.follower.selector(rules).scope()
			}
			if k.to == to {
				return e, nil
			}
			// It may be kept after its follower has forgotten these tables, so it takes no others.
			e.history = *schema.NewHistory(from, e.history.At(from, e.both()))
		}
		if e = s.longestExcerpt(key, e); e.history.To < k.to {
			e = s.longestExcerpt(key, e.extended(k))
		}
	}
	return e, nil
}

func (e *excerpt) extended(k *known) *excerpt {
	next, commits, wanted := *e, []schema.Commit(nil), e.both().Wanted
	for _, commit := range k.between(e.history.To, k.to) {
		if packed, bytes := commit.Pack(wanted); len(packed.Changes) > 0 || packed.Whole {
			commits, next.packedBytes = append(commits, packed), next.packedBytes+bytes
		}
	}
	next.history = e.history.Until(e.history.To) // Others may extend e too.
	next.history.Extend(commits, k.to)
	return &next
}

func (e *excerpt) both() schema.Scope {
	either := func(database, table string) bool {
		return e.scope.Wanted(database, table) || e.former.Wanted(database, table)
	}
	return schema.Scope{Wanted: either, Prefixes: slices.Concat(e.scope.Prefixes, e.former.Prefixes)}
}

// commits returns those above from and up to to, which may be packed.
func (e *excerpt) commits(from, to uint64) []schema.Commit {
	history := e.history.Until(to)
	return history.After(from)
}

// longestExcerpt keeps and returns the longer of e, which may be nil, and the one that was kept.
func (s *Service) longestExcerpt(key excerptKey, e *excerpt) *excerpt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if kept := s.excerpts[key].excerpt; e == nil || kept != nil && kept.history.To > e.history.To {
		e = kept
	}
	if e == nil {
		return nil
	}
	if delete(s.excerpts, key); s.packedBytesLocked()+e.packedBytes > s.config.MemoryBytes/packedShare {
		clear(s.excerpts)
	}
	s.excerpts[key] = keptExcerpt{e, time.Now()}
	return e
}

func (s *Service) packedBytesLocked() (bytes int64) {
	for _, kept := range s.excerpts {
		bytes += kept.packedBytes
	}
	return bytes
}

func (s *Service) checkExcerpt(e *excerpt) error {
	if room := s.config.MemoryBytes / packedShare; e.packedBytes > room {
		return lacksRoom("the compressed DDLs of these tables since the position", room)
	}
	return nil
}
