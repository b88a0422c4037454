package tables

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	// maxSteps bounds one read. After more steps than that, the reader begins again from the latest.
	maxSteps = 256
	// maxTries bounds the reads of one round, each of which has met a lock or more steps than it asked for.
	maxTries = 4
)

var errNoVersion = errors.New("the store has no schema version")

// versions reads which steps of DDLs have committed by some timestamp, long before the feed has resolved that far.
// It rests on snapshot reads alone, so it holds under any way of committing, and at any leader.
type versions struct {
	// get is tikv.Getter.Get.
	get func(ctx context.Context, wanted []string, ts uint64) (values map[string][]byte, lockTS uint64, _ error)
	// steps ascend, and have all that commit above sinceTS and by readTS. version is the store's at readTS.
	steps           []ddlStep
	sinceTS, readTS uint64
	version         int64
	inFlashback     bool
}

// ddlStep was found by the read at byTS, and not by that at afterTS. Until its diff is found, those tell of its version.
type ddlStep struct {
	version       int64
	afterTS, byTS uint64
	diff          *schema.Diff
}

// read goes on to ts, or as near to it as locks allow. It forgets the steps up to resolved.
func (v *versions) read(ctx context.Context, ts, resolved uint64) error {
	// The latest step may be open still.
	v.steps = slices.DeleteFunc(v.steps, func(s ddlStep) bool { return s.byTS <= resolved && s.version != v.version })
	// One diff beyond the version is always read, so that the next step cannot commit at or below ts.
	through := v.version + 4
	for try := 0; try < maxTries && ts > v.readTS; try++ {
		values, lockTS, err := v.get(ctx, v.wanted(through), ts)
		if err != nil {
			return err
		}
		if lockTS != 0 {
			ts = min(ts, lockTS) - 1
			continue
		}
		version, err := strconv.ParseInt(string(values[schema.VersionKey]), 10, 64)
		if err != nil {
			return errNoVersion
		}
		if version < v.version || version > v.version+maxSteps {
			*v = versions{get: v.get, version: version - 2}
		} else if version < through {
			v.take(values, version, ts)
			return nil
		}
		through = version + 1
	}
	return nil
}

func (v *versions) wanted(through int64) []string {
	wanted := []string{schema.VersionKey}
	for _, s := range v.steps {
		if s.diff == nil {
			wanted = append(wanted, schema.DiffKey(s.version))
		}
	}
	for version := v.version + 1; version <= through; version++ {
		wanted = append(wanted, schema.DiffKey(version))
	}
	return wanted
}

func (v *versions) take(values map[string][]byte, version int64, ts uint64) {
	for ; v.version < version; v.version++ {
		v.steps = append(v.steps, ddlStep{version: v.version + 1, afterTS: v.readTS, byTS: ts})
	}
	for i, s := range v.steps {
		if value, found := values[schema.DiffKey(s.version)]; found && s.diff == nil {
			diff := schema.ParseDiff(value)
			v.steps[i], v.inFlashback = ddlStep{s.version, v.readTS, ts, &diff}, diff.BeginsFlashback
		}
	}
	if v.readTS == 0 || v.inFlashback {
		v.sinceTS = ts
	}
	v.readTS = ts
}

// completeTo returns how far writes has every write of a definition above resolved. Those ascend, and are from the feed.
func (v *versions) completeTo(resolved uint64, writes []write) uint64 {
	if resolved < v.sinceTS {
		return resolved
	}
	type placed struct {
		key  string
		byTS uint64
	}
	ts, claimed := v.readTS, make(map[placed]int)
	for _, s := range v.steps {
		if s.byTS <= resolved {
			continue
		}
		shown := s.diff != nil && len(s.diff.Keys) > 0
		for i := 0; shown && i < len(s.diff.Keys); i++ {
			at, count := placed{s.diff.Keys[i], s.byTS}, 0
			for _, w := range between(writes, s.afterTS, s.byTS) {
				if w.key == at.key {
					count++
				}
			}
			claimed[at]++ // Two steps of one table need two writes.
			shown = count >= claimed[at]
		}
		if !shown {
			ts = min(ts, s.afterTS)
		}
	}
	return max(ts, resolved)
}
