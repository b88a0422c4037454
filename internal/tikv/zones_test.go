package tikv

import (
	"context"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// zonedPlacement has one shard, and nodes 1 and 2 in the west and the east. Node 3 is TiFlash, and node 4 has no label.
type zonedPlacement struct {
	pd.Client
	region *router.Region
}

func (p zonedPlacement) BatchScanRegions(context.Context, []router.KeyRange, int, ...opt.GetRegionOption) ([]*router.Region, error) {
	return []*router.Region{p.region}, nil
}

func (zonedPlacement) GetAllStores(context.Context, ...opt.GetStoreOption) ([]*metapb.Store, error) {
	return []*metapb.Store{
		{Id: 1, Labels: []*metapb.StoreLabel{{Key: "host", Value: "east"}, {Key: "zone", Value: "west"}}},
		{Id: 2, Labels: []*metapb.StoreLabel{{Key: "topology.kubernetes.io/zone", Value: "east"}}},
		{Id: 3, Labels: []*metapb.StoreLabel{{Key: "zone", Value: "east"}, {Key: "engine", Value: "tiflash"}}},
		{Id: 4},
	}, nil
}

func TestPagesAreRoutedOnlyToASoundFollowerInTheOwnZone(t *testing.T) {
	leader, east := &metapb.Peer{Id: 11, StoreId: 1}, &metapb.Peer{Id: 12, StoreId: 2}
	for name, test := range map[string]struct {
		zone  string
		spoil func(*Store, *router.Region)
		want  *metapb.Peer
	}{
		"a follower":     {"east", func(*Store, *router.Region) {}, east},
		"a near leader":  {"west", func(*Store, *router.Region) {}, leader},
		"worth crossing": {"east", func(*Store, *router.Region) {}, leader},
		"no zone":        {"", func(*Store, *router.Region) {}, leader},
		"no peer there":  {"north", func(*Store, *router.Region) {}, leader},
		"down":           {"east", func(_ *Store, r *router.Region) { r.DownPeers = []*metapb.Peer{east} }, leader},
		"catching up":    {"east", func(_ *Store, r *router.Region) { r.PendingPeers = []*metapb.Peer{east} }, leader},
		"a witness":      {"east", func(_ *Store, r *router.Region) { r.Meta.Peers[3] = &metapb.Peer{Id: 12, StoreId: 2, IsWitness: true} }, leader},
		"on a lost node": {"east", func(s *Store, _ *router.Region) { s.sleepers.doubt(2, true) }, leader},
	} {
		region := &router.Region{Meta: &metapb.Region{Peers: []*metapb.Peer{{Id: 13, StoreId: 3}, {Id: 14, StoreId: 4}, leader, east}}, Leader: leader}
		store := &Store{config: Config{Zone: test.zone}, pd: zonedPlacement{region: region}}
		if _, err := store.Nodes(t.Context()); err != nil {
			t.Fatal(err)
		}
		test.spoil(store, region)
		routes, _, err := store.LookupNear(t.Context(), keys.Set{keys.Everything}, 1, func(zone string) bool { return zone == "west" && name == "worth crossing" })
		if err != nil || routes[0].Peer != test.want.Id || routes[0].Node != test.want.StoreId || routes[0].Follower != (test.want == east) {
			t.Errorf("%s: got %+v and %v", name, routes, err)
		}
	}
}
