package slots

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// homeOf returns the first of homes in the node's rendezvous order, or "" if
// there is none. A change of members moves only the nodes that it must.
func homeOf(node uint64, homes []string) string {
	var (
		best      string
		bestScore uint64
		key       = binary.BigEndian.AppendUint64(make([]byte, 0, 64), node)
	)
	for _, addr := range homes {
		if score := xxhash.Sum64(append(key, addr...)); score >= bestScore {
			best, bestScore = addr, score
		}
	}
	return best
}
