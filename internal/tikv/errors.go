package tikv

import (
	"cmp"
	"errors"
	"reflect"
	"regexp"
	"strings"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
)

// Reason is why a storage node refused or ended work on a shard.
type Reason string

// Reasons are named as in the protocol. These are the ones that callers tell apart.
const (
	NotLeader       Reason = "not_leader"
	EpochNotMatch   Reason = "epoch_not_match"
	ShardNotFound   Reason = "region_not_found"
	PeerMismatch    Reason = "mismatch_peer_id"
	DataIsNotReady  Reason = "data_is_not_ready"
	Busy            Reason = "server_is_busy"
	Congested       Reason = "congested"
	Duplicate       Reason = "duplicate_request"
	Incompatible    Reason = "compatibility"
	ClusterMismatch Reason = "cluster_id_mismatch"
)

// EventTooLarge is the puller's own reason for ending a registration whose rows it has skipped.
const EventTooLarge Reason = "event_too_large"

// ShardError is a storage node's refusal, with any hint that came with it.
type ShardError struct {
	Reason Reason
	// LeaderNode and LeaderPeer, unless 0, name the new leader.
	LeaderNode, LeaderPeer uint64
	// Regions is the shards that a split made, as the node describes them.
	Regions []*metapb.Region
}

// Current returns the shards that a split made, as they would be routed if node led them.
func (e *ShardError) Current(node uint64) []Route {
	var routes []Route
	for _, region := range e.Regions {
		for _, peer := range region.Peers {
			if route := newRoute(region, peer); route.Node == node && !route.Range.Empty() {
				routes = append(routes, route)
			}
		}
	}
	return routes
}

func (e *ShardError) Error() string { return string(e.Reason) }

func feedError(e *cdcpb.Error) *ShardError {
	switch {
	case e.RegionNotFound != nil:
		return &ShardError{Reason: ShardNotFound}
	case e.Congested != nil:
		return &ShardError{Reason: Congested}
	case e.DuplicateRequest != nil:
		return &ShardError{Reason: Duplicate}
	case e.Compatibility != nil:
		return &ShardError{Reason: Incompatible}
	case e.ClusterIdMismatch != nil:
		return &ShardError{Reason: ClusterMismatch}
	}
	return regionError(&errorpb.Error{NotLeader: e.NotLeader, EpochNotMatch: e.EpochNotMatch, ServerIsBusy: e.ServerIsBusy})
}

func regionError(e *errorpb.Error) *ShardError {
	switch {
	case e.NotLeader != nil:
		leader := e.NotLeader.GetLeader()
		return &ShardError{Reason: NotLeader, LeaderNode: leader.GetStoreId(), LeaderPeer: leader.GetId()}
	case e.EpochNotMatch != nil:
		return &ShardError{Reason: EpochNotMatch, Regions: e.EpochNotMatch.CurrentRegions}
	case e.ServerIsBusy != nil:
		return &ShardError{Reason: Busy}
	}
	for field, value := range reflect.ValueOf(e).Elem().Fields() {
		if name := fieldName.FindStringSubmatch(field.Tag.Get("protobuf")); name != nil && value.Kind() == reflect.Pointer && !value.IsNil() {
			return &ShardError{Reason: Reason(strings.ToLower(wordStart.ReplaceAllString(name[1], "${1}_$2")))}
		}
	}
	return &ShardError{Reason: "unknown_region_error"}
}

// Each kind of error is a field, most in snake case and some in camel case.
var fieldName, wordStart = regexp.MustCompile(`name=(\w+)`), regexp.MustCompile(`([a-z])([A-Z])`)

// keylessError has only the first words of an error of the store or its client. The rest may name a
// withheld row's key, which ends those words at once, whether it is in hex, in quotes or in bytes.
type keylessError struct{ error }

func (e keylessError) Error() string {
	return strings.TrimRight(firstWords.FindString(e.error.Error()), " ,:(")
}

func (e keylessError) Unwrap() error { return e.error }

var firstWords = regexp.MustCompile(`^[A-Za-z_ ,:=(]*`)

func keyError(e *kvrpcpb.KeyError) error {
	return keylessError{errors.New(cmp.Or(e.Abort, e.Retryable, e.String()))}
}
