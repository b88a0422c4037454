package redis

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// tableBeforeValue matches a pattern whose first value follows the table's name.
var tableBeforeValue = regexp.MustCompile(`^([^{]|\{schema\}|\{table\})*\{table\}:+\{`)

// Aside implements keyed.Mover. The keys must still fit the pattern, to which the sink's user may be limited.
// So the suffix follows the table's name, or else begins the first value.
func (s *rowStore) Aside(place, suffix string) string {
	beginning, _, _ := strings.Cut(place, "*")
	if tableBeforeValue.MatchString(s.text) {
		beginning = strings.TrimRight(beginning, ":")
	} else {
		suffix += "_"
	}
	return beginning + suffix + place[len(beginning):]
}

// moveScript takes the hashes of versions of two places, and each row's key in both.
var moveScript = fenced(3, evenIfFull, ownsFunction+`if not owns(KEYS[3]) then return redis.error_reply('`+takenError+` ' .. KEYS[3]) end
for i = 2, owns(KEYS[2]) and #ARGV or 0, 2 do
	local version = redis.call('HGET', KEYS[2], ARGV[i])
	if version and redis.call('EXISTS', ARGV[i]) == 1 then
		redis.call('HSET', KEYS[3], '', KEYS[1], ARGV[i + 1], version)
		redis.call('RENAME', ARGV[i], ARGV[i + 1])
	end
	redis.call('HDEL', KEYS[2], ARGV[i])
end
if redis.call('HLEN', KEYS[2]) == 1 then redis.call('HDEL', KEYS[2], '') end`)

// Move implements keyed.Mover. The rows keep their versions.
func (s *rowStore) Move(ctx context.Context, from, to string, _ destination.Version, _ keyed.Pacer) error {
	return s.scan(ctx, "HSCAN", []any{versionsKey(from)}, nil, func(page [][]byte) error {
		args := []any{s.stateKey, versionsKey(from), versionsKey(to), s.owner}
		for i := 0; i < len(page); i += 2 {
			if len(page[i]) == 0 {
				continue
			}
			key, err := rekey(string(page[i]), from, to)
			if err != nil {
				return err
			}
			args = append(args, page[i], key)
		}
		return explainTaken(s.run(ctx, moveScript, args...))
	})
}

// rekey returns the key that a row of one place has in another. Between two colons, places differ only before any value.
func rekey(key, from, to string) (string, error) {
	pieces, former, next := strings.Split(key, ":"), strings.Split(from, ":"), strings.Split(to, ":")
	if len(pieces) != len(former) || len(pieces) != len(next) {
		return "", fmt.Errorf("a row of %.200q has no key in %.200q", from, to)
	}
	for i, piece := range pieces {
		was, is := former[i], next[i]
		for was != "" && is != "" && was[len(was)-1] == is[len(is)-1] {
			was, is = was[:len(was)-1], is[:len(is)-1]
		}
		pieces[i] = is + strings.TrimPrefix(piece, was)
	}
	return strings.Join(pieces, ":"), nil
}
