package catalog

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A setting raises no epoch. Each has its own time, since after a restore of etcd an export may be later in some, and the catalog in others.
// The numbers are stored, as places in Head.SettingUnixMs.
type setting int

const (
	pauseSetting setting = iota
	rateSetting
	prioritySetting
	copySetting
	sinkSetting
	settingCount
)

func settingsIn(request *fairfeedv1.UpdateSubscriptionRequest) []setting {
	named := [settingCount]bool{request.Paused != nil, request.ScanRowsPerSecond != nil, request.Priority != nil, request.Copy != copyUnsaid}
	return settingsThat(func(s setting) bool { return named[s] })
}

func settingsThat(match func(setting) bool) (matching []setting) {
	for s := range settingCount {
		if match(s) {
			matching = append(matching, s)
		}
	}
	return matching
}

// settingTimes returns when each was last set. An export and an earlier release have one time for all.
func settingTimes(head *catalogv1.Head) []int64 {
	if stored := head.SettingUnixMs; len(stored) == int(settingCount)+1 && stored[settingCount] == head.UpdateUnixMs {
		return slices.Clone(stored[:settingCount])
	}
	return slices.Repeat([]int64{head.UpdateUnixMs}, int(settingCount))
}

// noteUpdate dates some settings. It needs no store, since a pause must work without one.
func noteUpdate(head *catalogv1.Head, updated ...setting) {
	times := settingTimes(head)
	head.UpdateUnixMs = max(head.UpdateUnixMs+1, time.Now().UnixMilli())
	for _, s := range updated {
		times[s] = head.UpdateUnixMs
	}
	head.SettingUnixMs = append(times, head.UpdateUnixMs)
}

// copySettings gives head some of another's, with their times.
func copySettings(head, from *catalogv1.Head, copied []setting) {
	times, theirs := settingTimes(head), settingTimes(from)
	for _, s := range copied {
		switch times[s] = theirs[s]; s {
		case pauseSetting:
			head.Paused = from.Paused
		case rateSetting:
			head.ScanRowsPerSecond = from.ScanRowsPerSecond
		case prioritySetting:
			head.Priority = from.Priority
		case copySetting:
			head.Spec.Copy = from.Spec.Copy
		case sinkSetting:
			head.Spec.Sink, head.PassedKeys = from.Spec.Sink, from.PassedKeys
		}
	}
	if from.UpdateUnixMs <= head.UpdateUnixMs { // It is also the revision that requests name, and so must move.
		head.UpdateUnixMs++
	}
	head.UpdateUnixMs = max(head.UpdateUnixMs, from.UpdateUnixMs)
	head.SettingUnixMs = append(times, head.UpdateUnixMs)
}

func sameSetting(s setting, a, b *catalogv1.Head) bool {
	samePassed := slices.EqualFunc(a.PassedKeys, b.PassedKeys, func(a, b *fairfeedv1.PassedKey) bool { return proto.Equal(a, b) })
	return [settingCount]bool{
		a.Paused == b.Paused, a.ScanRowsPerSecond == b.ScanRowsPerSecond, a.Priority == b.Priority, a.Spec.Copy == b.Spec.Copy,
		a.Spec.Sink == b.Spec.Sink && samePassed,
	}[s]
}

// laterIn returns the settings that head has otherwise than other, and was given later.
func laterIn(head, other *catalogv1.Head) []setting {
	times, others := settingTimes(head), settingTimes(other)
	return settingsThat(func(s setting) bool { return times[s] > others[s] && !sameSetting(s, head, other) })
}

// laterSettings has those that are the same too, or an earlier export could still replace them. But an export with no news changes nothing.
func (in *imported) laterSettings(sub *Subscription) []setting {
	hasNews := in.head.UpdateUnixMs > sub.head.UpdateUnixMs || len(laterIn(in.head, sub.head)) > 0
	if !hasNews || in.exported.Epoch == 0 || in.head.ExportedEpoch != sub.stateEpoch() {
		return nil
	}
	exported, present := settingTimes(in.head), settingTimes(sub.head)
	return settingsThat(func(s setting) bool { return exported[s] > present[s] })
}

// updateSettings gives head, which is a copy of sub's, the export's later settings. It is for one that is left in place.
func (in *imported) updateSettings(sub *Subscription, head *catalogv1.Head) {
	later := in.laterSettings(sub)
	if !in.hasDestinationOf(sub) {
		later = slices.DeleteFunc(later, func(s setting) bool { return s == sinkSetting })
	}
	if len(later) == 0 {
		return
	}
	if copySettings(head, in.head, later); slices.Contains(later, sinkSetting) && head.Spec.Sink != "" {
		sub.restartSink(head)
	}
}
