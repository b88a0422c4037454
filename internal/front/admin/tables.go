package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Tables is the part of tables.Service that the service uses.
type Tables interface {
	Keys(ctx context.Context, rules []string) (keys.Set, error)
	Definitions(ctx context.Context, rules []string, ts uint64) ([]*fairfeedv1.Table, error)
	Trail(ctx context.Context, rules []string, from, to uint64, near ...*view.Rules) (view.Trail, error)
	Rules(ctx context.Context, sub *catalog.Subscription, ts uint64) (*view.Rules, error)
	Extended(ctx context.Context, sub *catalog.Subscription, ts uint64) (*view.Rules, error)
	CheckedTS(sub *catalog.Subscription, rules *view.Rules, acked catalog.Progress) uint64
	CheckRecord(ctx context.Context, rules *view.Rules, ts uint64) (stop, _ error)
	Status(sub *catalog.Subscription) view.Status
	Databases(ctx context.Context, ts uint64) ([]string, error)
	Narrow(sub *catalog.Subscription) *catalog.Subscription
	Count(sub *catalog.Subscription) (tables int, known bool)
	Latest(sub *catalog.Subscription) []*schema.Definition
	Imports(sub *catalog.Subscription) (awaited string, tasks []string)
	AwaitImports(ctx context.Context, ts, askedTS uint64) error
	LastImportEnd(sub *catalog.Subscription, after uint64) uint64
	ImportTrouble() error
	CheckRoom(rules []string, ts uint64) error
	CheckKeys(ctx context.Context, set keys.Set, ts uint64, sqlKeysOnly bool) error
	OmitsKeys(ctx context.Context, set keys.Set) bool
}

// resolveTables puts keys in place of the tables that a change names.
func (s *Service) resolveTables(ctx context.Context, req *fairfeedv1.ChangeSubscriptionRequest) error {
	sub, err := s.cfg.Catalog.Get(ctx, req.GetName())
	if err == nil {
		err = checkChangedSize(sub.Rules(), req)
	}
	switch {
	case err != nil:
		return err
	case len(sub.Tables) == 0 && len(req.RescanTables) > 0:
		return status.Errorf(codes.InvalidArgument, "subscription %q follows keys, so name the keys to scan again", sub.Name)
	case len(sub.Tables) > 0 && proto.Size(req.Add)+proto.Size(req.Remove)+proto.Size(req.Rescan) > 0:
		return status.Errorf(codes.InvalidArgument, "subscription %q follows tables, so a change cannot name keys", sub.Name)
	case len(req.RescanTables) == 0:
		return nil
	}
	now, err := s.cfg.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	followed, err := s.keysAt(ctx, sub.Tables, now)
	if err != nil {
		return err
	}
	named, err := s.keysAt(ctx, req.RescanTables, now)
	if req.Rescan = (&fairfeedv1.Keys{Ranges: named.Intersect(followed).Proto()}); err == nil && len(req.Rescan.Ranges) == 0 {
		return status.Errorf(codes.InvalidArgument, "subscription %q follows none of the tables to scan again", sub.Name)
	}
	return err
}

// keysAt waits for the definitions as of ts, since a table may just have been given other keys.
func (s *Service) keysAt(ctx context.Context, rules []string, ts uint64) (keys.Set, error) {
	if _, err := s.cfg.Tables.Definitions(ctx, nil, ts); err != nil {
		return nil, err
	}
	return s.cfg.Tables.Keys(ctx, rules)
}

func (s *Service) tableCount(sub *catalog.Subscription) *uint32 {
	if len(sub.Tables) == 0 {
		return nil
	}
	if count, known := s.cfg.Tables.Count(sub); known {
		return new(uint32(count))
	}
	return nil
}

const maxTableNames = 100

// addTableNames names a subscription's tables, and those in each of its slowest shards.
func (s *Service) addTableNames(out *fairfeedv1.Subscription, sub *catalog.Subscription) {
	var names []string
	inShards := make([][]string, len(out.SlowestShards))
	for _, table := range s.cfg.Tables.Latest(sub) {
		name, rows := table.Database+"."+table.Name, row.Ranges(schema.PhysicalIDs(table.Table))
		names = append(names, name)
		for i, shard := range out.SlowestShards {
			if rows.Overlaps(keys.FromProto(shard.Range)) {
				inShards[i] = append(inShards[i], name)
			}
		}
	}
	slices.Sort(names)
	out.TableNames = names[:min(len(names), maxTableNames)]
	for i, shard := range out.SlowestShards {
		shard.Tables = monitor.Some(inShards[i])
	}
}

// knowsImports reports whether this puller can tell if an import holds sub. It waits for that while ctx lasts, unless a scan is owed anyway.
func (s *Service) knowsImports(ctx context.Context, sub *catalog.Subscription) bool {
	if !sub.Ranges.Overlaps(schema.TableKeys) || s.cfg.Tables == nil || sub.Failure != "" {
		return true
	}
	progress := s.cfg.Catalog.Progress(sub)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(progress.Snapshot().Unscanned) > 0 {
		cancel()
	}
	return s.cfg.Tables.AwaitImports(ctx, progress.Slowest().TS, max(sub.StartTS, sub.Edition)) == nil
}

// addImports says which import withholds the watermark, and which others may yet turn out to concern sub.
func (s *Service) addImports(out *fairfeedv1.Subscription, sub *catalog.Subscription) {
	if !sub.Ranges.Overlaps(schema.TableKeys) || s.cfg.Tables == nil {
		return
	}
	awaited, tasks := s.cfg.Tables.Imports(sub)
	endTS := s.cfg.Tables.LastImportEnd(sub, out.CheckpointTs)
	if out.AwaitsImport = awaited != "" || endTS != 0; out.WatermarkTs < endTS {
		out.WatermarkTs = 0
	}
	if awaited != "" {
		out.WatermarkTs, out.StateReason = 0, join(waitingFor(awaited), out.StateReason)
	}
	if err := s.cfg.Tables.ImportTrouble(); err != nil {
		out.StateReason = join(waitingFor("the records of imports in PD's etcd: "+err.Error()), out.StateReason)
	}
	if err := s.cfg.Tables.CheckRoom(sub.Tables, out.CheckpointTs); err != nil {
		out.StateReason = join(status.Convert(err).Message(), out.StateReason)
	}
	if len(tasks) > 0 {
		out.StateReason = join(out.StateReason, "an import or restore is running, whose key in PD's etcd names no table: "+monitor.Some(tasks))
	}
}

// checkKeys refuses raw keys whose changes from ts on cannot be delivered.
func (s *Service) checkKeys(ctx context.Context, set keys.Set, ts uint64, sqlKeysOnly bool) error {
	if err := s.cfg.Store.CheckKeys(ctx, set); err != nil || s.cfg.Tables == nil {
		return err
	}
	return s.cfg.Tables.CheckKeys(ctx, set, ts, sqlKeysOnly)
}

// followedKeys returns ranges, or if there are rules the keys of their tables.
func (s *Service) followedKeys(ctx context.Context, rules []string, ranges keys.Set) (keys.Set, error) {
	if len(rules) == 0 {
		return ranges, nil
	}
	set, err := s.cfg.Tables.Keys(ctx, rules)
	return row.Selected(set, ranges), err
}
