package tikv

import (
	"context"
	"fmt"
	"strconv"

	"github.com/pingcap/kvproto/pkg/diagnosticspb"
)

// ReadThreads returns the size that TiKV gives a node's read pool by default: four fifths of its cores, and at least four.
// The setting itself is only on the node's status port, which pullers need not reach.
func (s *Store) ReadThreads(ctx context.Context, node uint64) (uint32, error) {
	conn, err := s.readConn(ctx, node)
	if err != nil {
		return 0, err
	}
	info, err := diagnosticspb.NewDiagnosticsClient(conn).ServerInfo(ctx, &diagnosticspb.ServerInfoRequest{Tp: diagnosticspb.ServerInfoType_HardwareInfo})
	if err != nil {
		return 0, fmt.Errorf("asking storage node %d for its hardware: %w", node, err)
	}
	for _, item := range info.Items {
		for _, pair := range item.Pairs {
			if pair.Key == "cpu-logical-cores" { // A container's quota may be a fraction.
				cores, err := strconv.ParseFloat(pair.Value, 64)
				return uint32(max(4, cores*4/5)), err
			}
		}
	}
	return 0, fmt.Errorf("storage node %d does not say how many cores it has", node)
}
