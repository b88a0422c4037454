package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

const (
	rootPrefix   = "/fairfeed/cluster/"
	memberPrefix = rootPrefix + "members/"
	layoutKey    = rootPrefix + "layout"

	// format is the version of the JSON stored under rootPrefix.
	format = 1
)

// memberRecord is stored under a member's address, on its lease. It carries a
// format for the sake of later releases; fields may only be added, so that
// members of different releases always see each other.
type memberRecord struct {
	Format      int    `json:"format"`
	Version     string `json:"version"`
	Draining    bool   `json:"draining,omitempty"`
	Slow        bool   `json:"slow,omitempty"`
	Protocol    int    `json:"protocol,omitempty"`
	MemoryLimit int64  `json:"memory_limit,omitempty"`
	Zone        string `json:"zone,omitempty"`
	// Process tells apart the processes that advertise one address. Evicts names one that this one found in its place.
	Process string `json:"process,omitempty"`
	Evicts  string `json:"evicts,omitempty"`
}

func (r memberRecord) info(address string) Info {
	return Info{Address: address, Version: r.Version, Draining: r.Draining, Slow: r.Slow, Protocol: r.Protocol, MemoryLimit: r.MemoryLimit, Zone: r.Zone}
}

// state is what one coordinator leaves to the next.
type state struct {
	// seats are the pullers that plan was made for, present or not. There are
	// none while the plan is provisional, made without a census.
	seats      []string
	plan, live layout.Layout
	shares     layout.Shares
	// zones has those of live's pullers that readers may use as proxies. It is stored, so that a change is a new version.
	zones layout.Zones
}

type stateRecord struct {
	Format int           `json:"format"`
	Seats  []string      `json:"seats"`
	Plan   []sliceRecord `json:"plan"`
	Live   []sliceRecord `json:"live"`
	Shares layout.Shares `json:"shares,omitempty"`
	Zones  layout.Zones  `json:"zones,omitempty"`
}

type sliceRecord struct {
	Start   []byte   `json:"start"`
	Pullers []string `json:"pullers"`
}

func (s state) encode() ([]byte, error) {
	return json.Marshal(stateRecord{Format: format, Seats: s.seats, Plan: encodeLayout(s.plan), Live: encodeLayout(s.live), Shares: s.shares, Zones: s.zones})
}

func encodeLayout(l layout.Layout) []sliceRecord {
	records := make([]sliceRecord, len(l))
	for i, s := range l {
		records[i] = sliceRecord{Start: []byte(s.Start), Pullers: s.Pullers}
	}
	return records
}

var errDamagedLayout = errors.New("it is damaged")

func decodeState(data []byte) (state, error) {
	var record stateRecord
	err := json.Unmarshal(data, &record)
	if record.Format > format {
		return state{}, fmt.Errorf("it has format %d and this release reads format %d: upgrade fairfeed", record.Format, format)
	}
	plan, planErr := decodeLayout(record.Plan)
	live, liveErr := decodeLayout(record.Live)
	if err := cmp.Or(err, planErr, liveErr); err != nil {
		return state{}, fmt.Errorf("%w: %w", errDamagedLayout, err)
	}
	return state{seats: record.Seats, plan: plan, live: live, shares: record.Shares, zones: record.Zones}, nil
}

func decodeLayout(records []sliceRecord) (layout.Layout, error) {
	if len(records) == 0 || len(records[0].Start) > 0 {
		return nil, errors.New("its slices do not cover the key space")
	}
	l := make(layout.Layout, len(records))
	for i, record := range records {
		l[i] = layout.Slice{Start: string(record.Start), Pullers: record.Pullers}
		if len(record.Pullers) == 0 || i > 0 && l[i].Start <= l[i-1].Start {
			return nil, fmt.Errorf("its slice %d is out of order or has no puller", i)
		}
	}
	return l, nil
}
