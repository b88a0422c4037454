package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// maxListed bounds the ranges that a page names. JSON has them all.
const maxListed = 10

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the subscriptions and their lags", Args: takes(0)}
	return remote(cmd, func(in *invocation, _ []string) error {
		list, err := call(in, in.api.ListSubscriptions, &fairfeedv1.ListSubscriptionsRequest{})
		if err != nil {
			return err
		}
		return in.show(list, func(p page) { p.subscriptions(list.GetSubscriptions()) })
	})
}

func newDescribeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "describe NAME", Aliases: []string{"info", "query"}, Short: "Show a subscription, and why its watermark is where it is"}
	asYAML := cmd.Flags().Bool("yaml", false, "print its settings as a file for apply")
	return remote(cmd, func(in *invocation, args []string) error {
		if *asYAML && in.json {
			return usagef("give either --yaml or --json")
		}
		sub, err := in.describeWithTables(&fairfeedv1.DescribeSubscriptionRequest{Name: args[0]}, *asYAML)
		if err != nil {
			return err
		}
		if *asYAML {
			spec, implied := sub.GetSpec(), sub.GetImpliedRules()
			spec.Tables = filter.Append(spec.Tables, implied.GetTables())
			spec.Columns, spec.Where = append(spec.Columns, implied.GetColumns()...), append(spec.Where, implied.GetWhere()...)
			var more []specField
			if sub.GetSqlKeysOnly() {
				more = []specField{{"sql_keys_only", []string{"true"}}}
			}
			return writeYAML(cmd.OutOrStdout(), spec, more...)
		}
		return in.show(sub, func(p page) {
			p.settings(sub)
			p.progress(sub)
			if len(sub.GetParts()) > 1 {
				p.row()
				p.parts(sub)
			}
			p.sink(sub)
			p.lacks(sub.GetLacks(), sub.GetLackCount())
			if len(sub.GetSlowestShards()) > 0 {
				p.row()
				p.row("Slowest shards:")
				p.shards(sub)
			}
		})
	})
}

func newShardsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "shards NAME", Short: "Show the Regions that hold the watermark back"}
	slowest := cmd.Flags().Uint32("slowest", 10, "list `N` Regions")
	return remote(cmd, func(in *invocation, args []string) error {
		sub, err := in.describeWithTables(&fairfeedv1.DescribeSubscriptionRequest{Name: args[0], Slowest: *slowest}, false)
		if err != nil {
			return err
		}
		return in.show(sub, func(p page) { p.shards(sub) })
	})
}

// describeWithTables does without them if a puller is yet to be upgraded, unless they are needed: a file would then withhold less.
func (in *invocation) describeWithTables(request *fairfeedv1.DescribeSubscriptionRequest, areNeeded bool) (*fairfeedv1.Subscription, error) {
	request.WithTables = true
	sub, err := call(in, in.api.DescribeSubscription, request)
	if request.WithTables = false; status.Code(err) == codes.Unimplemented && !areNeeded {
		return call(in, in.api.DescribeSubscription, request)
	}
	return sub, err
}

func (p page) subscriptions(subs []*fairfeedv1.Subscription) {
	p.row("NAME", "STATE", "LAG", "SENT LAG", "RESOLVED LAG", "SHARDS", "CONSUMERS", "NOTE")
	for _, sub := range subs {
		now, note := sub.GetNowTs(), sub.GetStateReason()
		if sub.GetState() == fairfeedv1.Subscription_SCANNING {
			note = scanProgress(sub.GetScan()) + "; " + note
		}
		p.row(sub.GetSpec().GetName(), state(sub),
			notation.Lag(now, sub.GetCheckpointTs()), notation.Lag(now, sub.GetWatermarkTs()), notation.Lag(now, sub.GetResolvedTs()),
			count(sub.GetShards().GetTotal()), consumers(sub), note)
	}
}

func (p page) settings(sub *fairfeedv1.Subscription) {
	spec := sub.GetSpec()
	p.row("Name:", spec.GetName())
	p.row("State:", state(sub))
	if reason := sub.GetStateReason(); reason != "" {
		p.row("Reason:", reason)
	}
	p.followed(sub)
	if sub.GetSqlKeysOnly() {
		p.row("SQL keys only:", "yes; whatever is spelt like a row of a table that TiDB does not have is left out")
	}
	if spec.GetCopy() != fairfeedv1.SubscriptionSpec_COPY_UNSPECIFIED {
		p.row("Copy:", strings.ToLower(spec.GetCopy().String()))
	}
	if spec.GetCopyByName() {
		p.row("Copy by name:", "yes")
	}
	p.row("Previous values:", map[bool]string{true: "yes", false: "no"}[spec.GetPreviousValues()])
	if spec.GetKeysOnly() {
		p.row("Keys only:", "yes")
	}
	p.priority(spec)
	p.row("Created:", sub.GetCreateTime().AsTime().Format(notation.TimeLayout))
	p.row("Start:", notation.Timestamp(sub.GetStartTs()))
}

func (p page) priority(spec *fairfeedv1.SubscriptionSpec) {
	p.row("Priority:", strings.ToLower(spec.GetPriority().String()))
}

func (p page) followed(sub *fairfeedv1.Subscription) {
	p.keys(sub.GetSpec().GetRanges())
	if rules := sub.GetSpec().GetTables(); len(rules) > 0 {
		p.row("Tables:", listed(rules, strings.TrimSpace))
	}
	if rules := sub.GetSpec().GetColumns(); len(rules) > 0 {
		p.row("Columns:", listed(rules, strconv.Quote))
	}
	if rules := sub.GetSpec().GetWhere(); len(rules) > 0 {
		p.row("Where:", listed(rules, strconv.Quote))
	}
	if rules := sub.GetSpec().GetNewTables(); len(rules) > 0 {
		p.row("New tables:", listed(rules, strings.TrimSpace))
	}
	if sub.GetSpec().GetSwaps() == fairfeedv1.SubscriptionSpec_SWAPS_STOP {
		p.row("Swaps:", "stop")
	}
	if sub.GetSpec().GetRenames() == fairfeedv1.SubscriptionSpec_RENAMES_DROP {
		p.row("Renames:", "drop")
	}
	if sub.TableCount != nil {
		p.row("Tables that match now:", sub.GetTableCount())
	}
}

// keys shows as prefixes the ranges that are, since the cluster keeps only ranges.
func (p page) keys(all []*fairfeedv1.KeyRange) {
	var prefixes [][]byte
	var ranges []*fairfeedv1.KeyRange
	for _, r := range all {
		if len(r.GetEnd()) > 0 && keys.FromProto(r) == keys.Prefix(r.GetStart()) {
			prefixes = append(prefixes, r.GetStart())
		} else {
			ranges = append(ranges, r)
		}
	}
	if len(prefixes) > 0 {
		p.row("Prefixes:", listed(prefixes, notation.Prefix))
	}
	if len(ranges) > 0 {
		p.row("Ranges:", listed(ranges, notation.Range))
	}
}

func (p page) progress(sub *fairfeedv1.Subscription) {
	lagged := func(ts uint64) string {
		if ts == 0 {
			return "-"
		}
		return notation.Timestamp(ts) + ", lag " + notation.Lag(sub.GetNowTs(), ts)
	}
	p.row("Acknowledged:", lagged(sub.GetCheckpointTs()))
	p.row("Sent:", lagged(sub.GetWatermarkTs()))
	p.row("Resolved:", lagged(sub.GetResolvedTs()))
	if expiry := sub.GetHoldExpireTime(); expiry != nil {
		p.row("History held until:", expiry.AsTime().Format(notation.TimeLayout))
	} else if seconds := sub.GetCollectorLifetimeSeconds(); seconds > 0 {
		p.row("History:", fmt.Sprintf("about the last %s, since the store's garbage collector ignores holds", time.Duration(seconds)*time.Second))
	} else {
		p.row("History:", "no longer held, so the store may collect it at any time")
	}
	p.row("Consumers:", consumers(sub))
	shards := sub.GetShards()
	p.row("Shards:", fmt.Sprintf("%s: %s live, %s queued, %s catching up, %s retrying", count(shards.GetTotal()),
		count(shards.GetLive()), count(shards.GetQueued()), count(shards.GetCatchingUp()), count(shards.GetRetrying())))
	p.row("Second copy:", monitor.Protection(sub.GetProtection()))
	scan := sub.GetScan()
	if scan == nil {
		return
	}
	p.row("Scan:", progressBar(scan))
	p.row("Snapshot:", fmt.Sprintf("%s, in %s: %s done, %s being read, %s queued", map[bool]string{true: "rolling", false: "exact"}[scan.GetRolling()],
		shardCount(scan.GetShardsTotal()), count(scan.GetShardsDone()), count(scan.GetShardsScanning()), count(scan.GetShardsQueued())))
	p.row("Scan time:", fmt.Sprintf("%s since acceptance, %s of it waiting for the consumer",
		notation.Seconds(scan.GetSecondsSinceAccepted()), notation.Seconds(scan.GetSecondsWaitingForConsumer())))
	p.row("Scan rate:", scanRate(sub.GetSpec()))
	if names := scan.GetSharedWith(); len(names) > 0 {
		p.row("Scan shared with:", strings.Join(names, ", "))
	}
	if behind := scan.GetBehind(); len(behind) > 0 {
		p.row("Behind:", strings.Join(behind, ", "))
	}
	if remedy := scan.GetRemedy(); remedy != "" {
		p.row("Scan limit:", remedy)
	}
	if pacing := scan.GetPacing(); pacing != nil {
		p.row("Paced:", pacing.GetReason())
		p.row("Held back:", shardCount(pacing.GetShardsHeldBack())+"  "+listed(pacing.GetHeldBack(), notation.Range))
	}
}

// lacks gives each remedy a line of its own, to be copied.
func (p page) lacks(lacks []*fairfeedv1.Lack, count uint32) {
	if count > 0 {
		p.row()
	}
	for _, lack := range lacks {
		p.row("Lacks:", monitor.LackText(lack))
		if lack.GetRemedy() != "" {
			p.row("Remedy:", lack.GetRemedy())
		}
	}
	if more := int(count) - len(lacks); more > 0 {
		p.row("Lacks:", fmt.Sprintf("%d more", more))
	}
}

func (p page) parts(sub *fairfeedv1.Subscription) {
	p.row("PART", "CONNECTED", "LAG", "KEYS")
	for i, part := range sub.GetParts() {
		p.row(i, part.GetConnected(), notation.Lag(sub.GetNowTs(), part.GetCheckpointTs()), partKeys(part))
	}
}

func partKeys(part *fairfeedv1.Part) string {
	var clauses []string
	if len(part.GetRanges()) > 0 {
		clauses = append(clauses, listed(part.GetRanges(), notation.Range))
	}
	if len(part.GetHashedRanges()) > 0 {
		clauses = append(clauses, "by hash in "+listed(part.GetHashedRanges(), notation.Range))
	}
	return strings.Join(clauses, ", and ")
}

func (p page) shards(sub *fairfeedv1.Subscription) {
	p.row("SHARD", "LAG", "NODE", "PULLER", "KEYS", "WAITING FOR")
	for _, shard := range sub.GetSlowestShards() {
		p.row(shard.GetShardId(), notation.Lag(sub.GetNowTs(), shard.GetResolvedTs()), fmt.Sprint(shard.GetNodeId(), " ", shard.GetNodeAddress()),
			shard.GetPuller(), cmp.Or(shard.GetTables(), notation.Range(shard.GetRange())), cmp.Or(shard.GetWaitingFor(), "-"))
	}
}

func state(sub *fairfeedv1.Subscription) string {
	return monitor.Subscription{Subscription: sub}.StateLabel()
}

func scanRate(spec *fairfeedv1.SubscriptionSpec) string {
	if spec.GetScanRowsPerSecond() == 0 {
		return "no limit"
	}
	return fmt.Sprintf("at most %d rows/s", spec.GetScanRowsPerSecond())
}

func consumers(sub *fairfeedv1.Subscription) string {
	return fmt.Sprintf("%d/%d", monitor.Subscription{Subscription: sub}.Consumers(), len(sub.GetParts()))
}

func listed[T any](items []T, write func(T) string) string {
	var texts []string
	for _, item := range items[:min(len(items), maxListed)] {
		texts = append(texts, write(item))
	}
	if more := len(items) - maxListed; more > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(texts, "  ")
}
