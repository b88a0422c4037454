package ownership

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
)

func markersKey(chain uint64) string { return fmt.Sprintf("%s%016x", markersDir, chain) }

// HashOf is the hash under which a chain or a name is stored.
func HashOf(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// Ceilings are the highest numbers that file sinks have reserved for their markers, by a hash of the chain.

// RaiseCeiling records that a chain may use the numbers up to through.
func (o *Owner) RaiseCeiling(ctx context.Context, chain string, through uint64) error {
	return o.withRegistry(ctx, func(reg *registry) error {
		return cmp.Or(reg.merge(ctx, map[string]*catalogv1.Claim{markersKey(HashOf(chain)): {Stamp: max(through, 1)}}), o.saveLocalCopy(ctx))
	})
}

// Ceilings returns each chain's, or 0.
func (o *Owner) Ceilings(ctx context.Context, chains []string) (found []uint64, _ error) {
	err := o.withRegistry(ctx, func(reg *registry) error {
		found = convert.Each(chains, func(chain string) uint64 { return reg.get(markersKey(HashOf(chain))).GetStamp() })
		return nil
	})
	return found, err
}
