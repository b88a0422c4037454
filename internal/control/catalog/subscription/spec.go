package subscription

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"regexp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// The limits that docs/limits.md states.
const (
	MaxNameBytes     = 128
	MaxRanges        = 1_000_000
	MaxSubscriptions = 100_000
	// MaxParts lets an import write every part's position in one etcd transaction.
	MaxParts = 100
	// MaxRangeBytes bounds the keys that delimit one subscription's ranges, so
	// that its export fits in a request of 64 MiB.
	MaxRangeBytes = 54 << 20
	// MaxCatalogBytes bounds those of all subscriptions: every puller holds them in memory.
	MaxCatalogBytes = 256 << 20
	// MaxEdits bounds the changes in place that a subscription remembers one by one.
	MaxEdits   = 100
	MaxScanCap = 1024
	// ChunkBytes bounds one write, well under etcd's 1.5 MiB for a request.
	ChunkBytes = 1 << 20
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// Spec is a valid request for a subscription.
type Spec struct {
	Name   string
	Ranges keys.Set
	// Options is the request without its name and keys. Parts is at least 1.
	Options *fairfeedv1.SubscriptionSpec
	// SinkPlace is where its sink's URI leads, if that has been tried.
	SinkPlace string
	// Folder is the identity of its sink's destination, if that is a folder.
	Folder *fairfeedv1.SinkIdentity
	// Claim takes the name, and the keys at that place, from any other catalog.
	Claim bool
	// List is what its rules were resolved to.
	List []byte
}

// ParseSpec checks everything that can be checked without the store.
func ParseSpec(spec *fairfeedv1.SubscriptionSpec) (Spec, error) {
	if err := CheckName(spec.GetName()); err != nil {
		return Spec{}, err
	}
	switch _, known := fairfeedv1.SubscriptionSpec_Start_name[int32(spec.Start)]; {
	case !known:
		return Spec{}, fail.Invalid("start %d is not SNAPSHOT, ROLLING, NOW or TIMESTAMP", spec.Start)
	case spec.Start == fairfeedv1.SubscriptionSpec_NOW && spec.StartTs != 0:
		return Spec{}, fail.Invalid("start NOW takes no start_ts; use TIMESTAMP")
	case spec.Start == fairfeedv1.SubscriptionSpec_TIMESTAMP && spec.StartTs == 0:
		return Spec{}, fail.Invalid("start TIMESTAMP needs a start_ts")
	case spec.KeysOnly && spec.PreviousValues:
		return Spec{}, fail.Invalid("keys_only leaves out every value, so it cannot have previous_values; drop one of them")
	case spec.CopyByName && (len(spec.Tables) == 0 || spec.Sink != ""):
		return Spec{}, fail.Invalid("a copy by name is for consumers of tables, and not for keys or a sink")
	case spec.CopyByName && spec.Parts > 1:
		return Spec{}, ErrPartsByName
	case spec.Parts > MaxParts:
		return Spec{}, fail.OverLimit("parts", int(spec.Parts), MaxParts)
	}
	ranges, err := ParseKeys(spec.Ranges, spec.Prefixes)
	if err := cmp.Or(CheckPriority(spec.Priority), CheckCopy(spec.Copy), CheckChoices(spec.Swaps, spec.Renames), err); err != nil {
		return Spec{}, err
	}
	switch {
	case len(spec.Tables) == 0 && len(ranges) == 0:
		return Spec{}, fail.Invalid("a subscription needs at least one range or prefix, or some tables")
	case len(spec.Tables) == 0:
	case len(ranges) > 0:
		return Spec{}, fail.Invalid("a subscription follows either tables or keys")
	default:
		if _, err := filter.Parse(spec.Tables); err != nil {
			return Spec{}, fail.Invalid("%v", err)
		}
		ranges = keys.Set{row.AllTables}
	}
	if _, err := RulesOf(spec).View(); err != nil {
		return Spec{}, err
	}
	return Spec{Name: spec.Name, Ranges: ranges, Options: &fairfeedv1.SubscriptionSpec{
		Start:             spec.Start,
		StartTs:           spec.StartTs,
		PreviousValues:    spec.PreviousValues,
		KeysOnly:          spec.KeysOnly,
		Copy:              spec.Copy,
		CopyByName:        spec.CopyByName,
		Parts:             max(spec.Parts, 1),
		ScanRowsPerSecond: spec.ScanRowsPerSecond,
		Sink:              spec.Sink,
		Tables:            spec.Tables,
		Columns:           spec.Columns,
		Where:             spec.Where,
		NewTables:         spec.NewTables,
		Swaps:             spec.Swaps,
		Renames:           spec.Renames,
		Priority:          spec.Priority,
	}}, nil
}

// Snapshot reports whether the subscription starts with one, exact or rolling.
func (s Spec) Snapshot() bool { return StartsWithRows(s.Options) }

// Rolling reports whether the subscription starts with a rolling snapshot.
func (s Spec) Rolling() bool { return s.Options.Start == fairfeedv1.SubscriptionSpec_ROLLING }

// CheckName refuses a name that no subscription may have.
func CheckName(name string) error {
	switch {
	case len(name) > MaxNameBytes:
		return fail.Invalid("a name of %d bytes is over the limit of %d", len(name), MaxNameBytes)
	case !namePattern.MatchString(name):
		return fail.Invalid("the name %q must start with a letter or digit, and hold only those, '.', '_' and '-'", name)
	}
	return nil
}

// ParseKeys checks ranges and prefixes against the limits, and merges them.
func ParseKeys(ranges []*fairfeedv1.KeyRange, prefixes [][]byte) (keys.Set, error) {
	if count := len(ranges) + len(prefixes); count > MaxRanges {
		return nil, fail.OverLimit("ranges and prefixes", count, MaxRanges)
	}
	all := make([]keys.Range, 0, len(ranges)+len(prefixes))
	for i, wire := range ranges {
		r := keys.FromProto(wire)
		switch longest := max(len(wire.GetStart()), len(wire.GetEnd())); {
		case longest > keys.MaxKeyBytes:
			return nil, fail.Invalid("range %d has a key of %d bytes, over the limit of %d", i+1, longest, keys.MaxKeyBytes)
		case r.Start == r.End:
			return nil, fail.Invalid("range %d is empty: it starts and ends at %.80q", i+1, r.Start)
		case r.Empty():
			return nil, fail.Invalid("range %d is inverted: its start %.80q is after its end %.80q", i+1, r.Start, r.End)
		}
		all = append(all, r)
	}
	for i, prefix := range prefixes {
		if len(prefix) > keys.MaxKeyBytes {
			return nil, fail.Invalid("prefix %d has %d bytes, over the limit of %d", i+1, len(prefix), keys.MaxKeyBytes)
		}
		all = append(all, keys.Prefix(prefix))
	}
	set := keys.NewSet(all...)
	if size := KeyBytes(set); size > MaxRangeBytes {
		return nil, fail.OverLimit("bytes of range keys", size, MaxRangeBytes)
	}
	return set, nil
}

// KeyBytes returns the size of the keys that delimit set.
func KeyBytes(set keys.Set) int {
	size := 0
	for _, r := range set {
		size += len(r.Start)
		if r.End != keys.Infinity {
			size += len(r.End)
		}
	}
	return size
}

// DigestBytes is the length of a Digest.
const DigestBytes = 16

// Digest stands for a subscription's keys, rules and number of parts.
func Digest(ranges keys.Set, rules Rules, parts int) []byte {
	spec := &fairfeedv1.SubscriptionSpec{
		Ranges: ranges.Proto(), Tables: rules.Tables, Columns: rules.Columns, Where: rules.Where, NewTables: rules.NewTables, Parts: uint32(parts),
	}
	if rules.StopsAtSwaps {
		spec.Swaps = fairfeedv1.SubscriptionSpec_SWAPS_STOP
	}
	if rules.DropsRenamed {
		spec.Renames = fairfeedv1.SubscriptionSpec_RENAMES_DROP
	}
	sum := sha256.Sum256(convert.Bytes(spec))
	return sum[:DigestBytes]
}

// Conflict returns an error unless sub is what s asks for.
func (s Spec) Conflict(sub *Subscription) error {
	ours, theirs := s.Options, sub.Head.Spec
	// A program that repeats its create at every start survives an operator's changes, as long as it still gets all its keys.
	asCreated := bytes.Equal(Digest(s.Ranges, RulesOf(ours), int(ours.Parts)), sub.Head.CreatedDigest) &&
		len(s.Ranges.Subtract(sub.Ranges)) == 0 && !HasRemovedTables(ours.Tables, theirs.Tables)
	for _, setting := range []struct {
		name    string
		differs bool
	}{
		{"ranges", !asCreated && !slices.Equal(s.Ranges, sub.Ranges)},
		{"tables", !asCreated && !slices.Equal(ours.Tables, theirs.Tables)},
		{"columns, where, new_tables, swaps or renames", !asCreated && !RulesOf(ours).Equal(RulesOf(theirs))},
		{"start", ours.Start != theirs.Start || ours.StartTs != theirs.StartTs},
		{"previous_values", ours.PreviousValues != theirs.PreviousValues},
		{"keys_only", ours.KeysOnly != theirs.KeysOnly},
		{"copy", ours.Copy != CopyUnsaid && ours.Copy != theirs.Copy || ours.CopyByName != theirs.CopyByName},
		{"parts", !asCreated && ours.Parts != theirs.Parts},
		{"sink", ours.Sink != theirs.Sink},
		{"scan_rows_per_second", ours.ScanRowsPerSecond != theirs.ScanRowsPerSecond && ours.ScanRowsPerSecond != sub.ScanRowsPerSecond},
		{"priority", ours.Priority != theirs.Priority && ours.Priority != sub.Priority},
	} {
		if setting.differs {
			return status.Errorf(codes.AlreadyExists, "the name %q is in use with other settings: it differs in %s", s.Name, setting.name)
		}
	}
	return nil
}

// Priority orders subscriptions where there is not enough for all.
type Priority = fairfeedv1.SubscriptionSpec_Priority

// ScanPriority returns the scheduler's name for priority.
func ScanPriority(priority Priority) queue.Priority {
	switch priority {
	case fairfeedv1.SubscriptionSpec_HIGH:
		return queue.High
	case fairfeedv1.SubscriptionSpec_LOW:
		return queue.Low
	default:
		return queue.Normal
	}
}

// CheckPriority refuses a number that names no priority.
func CheckPriority(priority Priority) error {
	if _, known := fairfeedv1.SubscriptionSpec_Priority_name[int32(priority)]; !known {
		return fail.Invalid("priority %d is not HIGH, NORMAL or LOW", priority)
	}
	return nil
}
