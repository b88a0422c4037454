package subscription

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Setting is one that raises no epoch. Each has its own time, since after a restore of etcd an export may be later in some, and the catalog in others.
// The numbers are stored, as places in Head.SettingUnixMs.
type Setting int

// The settings.
const (
	pauseSetting Setting = iota
	rateSetting
	prioritySetting
	copySetting
	SinkSetting
	settingCount
)

// SettingsIn returns those that a request names.
func SettingsIn(request *fairfeedv1.UpdateSubscriptionRequest) []Setting {
	named := [settingCount]bool{request.Paused != nil, request.ScanRowsPerSecond != nil, request.Priority != nil, request.Copy != CopyUnsaid}
	return SettingsThat(func(s Setting) bool { return named[s] })
}

// SettingsThat returns those that match.
func SettingsThat(match func(Setting) bool) (matching []Setting) {
	for s := range settingCount {
		if match(s) {
			matching = append(matching, s)
		}
	}
	return matching
}

// SettingTimes returns when each was last set. An export and an earlier release have one time for all.
func SettingTimes(head *catalogv1.Head) []int64 {
	if stored := head.SettingUnixMs; len(stored) == int(settingCount)+1 && stored[settingCount] == head.UpdateUnixMs {
		return slices.Clone(stored[:settingCount])
	}
	return slices.Repeat([]int64{head.UpdateUnixMs}, int(settingCount))
}

// NoteUpdate dates some settings. It needs no store, since a pause must work without one.
func NoteUpdate(head *catalogv1.Head, updated ...Setting) {
	times, termsMs := SettingTimes(head), TermsTime(head)
	head.UpdateUnixMs = max(head.UpdateUnixMs+1, time.Now().UnixMilli())
	DateTerms(head, termsMs)
	for _, s := range updated {
		times[s] = head.UpdateUnixMs
	}
	head.SettingUnixMs = append(times, head.UpdateUnixMs)
}

// CopySettings gives head some of another's, with their times.
func CopySettings(head, from *catalogv1.Head, copied []Setting) {
	times, theirs := SettingTimes(head), SettingTimes(from)
	terms, termsMs := TermsOf(head), TermsTime(head)
	if later := TermsOf(from); later.UnixMs >= terms.UnixMs {
		terms = later
	}
	for _, s := range copied {
		switch times[s] = theirs[s]; s {
		case pauseSetting:
			head.Paused = from.Paused
		case rateSetting:
			head.ScanRowsPerSecond = from.ScanRowsPerSecond
		case prioritySetting:
			head.Priority = from.Priority
		case copySetting:
			head.Spec.Copy, termsMs = terms.Copy, terms.UnixMs
		case SinkSetting:
			head.Spec.Sink, termsMs, head.PassedKeys = terms.Sink, terms.UnixMs, from.PassedKeys
		}
	}
	if from.UpdateUnixMs <= head.UpdateUnixMs { // It is also the revision that requests name, and so must move.
		head.UpdateUnixMs++
	}
	head.UpdateUnixMs = max(head.UpdateUnixMs, from.UpdateUnixMs)
	head.SettingUnixMs = append(times, head.UpdateUnixMs)
	DateTerms(head, termsMs)
}

func sameSetting(s Setting, a, b *catalogv1.Head) bool {
	samePassed := slices.EqualFunc(a.PassedKeys, b.PassedKeys, func(a, b *fairfeedv1.PassedKey) bool { return proto.Equal(a, b) })
	return [settingCount]bool{
		a.Paused == b.Paused, a.ScanRowsPerSecond == b.ScanRowsPerSecond, a.Priority == b.Priority, a.Spec.Copy == b.Spec.Copy,
		a.Spec.Sink == b.Spec.Sink && samePassed,
	}[s]
}

// LaterIn returns the settings that head has otherwise than other, and was given later.
func LaterIn(head, other *catalogv1.Head) []Setting {
	times, others := SettingTimes(head), SettingTimes(other)
	return SettingsThat(func(s Setting) bool { return times[s] > others[s] && !sameSetting(s, head, other) })
}
