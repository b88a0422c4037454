package redis

import (
	"context"
	"maps"
	"regexp"
	"slices"

	redigo "github.com/gomodule/redigo/redis"

	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

var unlinkScript = fenced(1, evenIfFull, `for i = 2, #ARGV do redis.call('UNLINK', ARGV[i]) end`)

// Apply needs no versions: a delete that is late or repeated only costs a cache miss.
func (s *store) Apply(ctx context.Context, ops []keyed.Op) ([]keyed.Refusal, error) {
	args := append(make([]any, 0, 3+len(ops)), s.stateKey, s.owner)
	for i := range ops {
		args = append(args, ops[i].Key)
	}
	return nil, s.run(ctx, unlinkScript, args...)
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
	return s.scan(ctx, "SCAN", nil, options, func(page [][]byte) error {
		if page = slices.DeleteFunc(page, func(key []byte) bool { return !fits(key) }); len(page) == 0 {
			return nil
		}
		return s.run(ctx, unlinkScript, redigo.Args{s.stateKey, s.owner}.AddFlat(page)...)
	})
}
