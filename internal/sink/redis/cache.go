package redis

import (
	"context"
	"maps"
	"regexp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// Apply needs no fence and no versions: a delete that is late or repeated only costs a cache miss.
func (s *store) Apply(ctx context.Context, ops []keyed.Op) ([]keyed.Refusal, error) {
	args := make([]any, len(ops))
	for i := range ops {
		args[i] = ops[i].Key
	}
	_, err := s.do(ctx, "UNLINK", args...)
	return nil, err
}

var globSpecial = regexp.MustCompile(`[*?[\]\\]`)

// Sweep goes through the server's keys once, however many places there are.
func (s *store) Sweep(ctx context.Context, sweeps []keyed.Sweep) error {
	byPrefix := map[string][]*regexp.Regexp{}
	lengths := map[int]bool{}
	for _, sweep := range sweeps {
		place, err := regexp.Compile(sweep.Place)
		if err != nil {
			return err
		}
		prefix, _ := place.LiteralPrefix()
		byPrefix[prefix], lengths[len(prefix)] = append(byPrefix[prefix], regexp.MustCompile(`(?s)^`+sweep.Place+`$`)), true
	}
	fits := func(key []byte) bool {
		for length := range lengths {
			if slices.ContainsFunc(byPrefix[string(key[:min(length, len(key))])], func(r *regexp.Regexp) bool { return r.Match(key) }) {
				return true
			}
		}
		return false
	}
	var options []any
	if prefixes := slices.Collect(maps.Keys(byPrefix)); len(prefixes) == 1 {
		options = []any{"MATCH", globSpecial.ReplaceAllString(prefixes[0], `\$0`) + "*"}
	}
	return s.scan(ctx, "SCAN", nil, options, func(page [][]byte) (err error) {
		var doomed []any
		for _, key := range page {
			if fits(key) {
				doomed = append(doomed, key)
			}
		}
		if len(doomed) > 0 {
			_, err = s.do(ctx, "UNLINK", doomed...)
		}
		return err
	})
}
