// Package ticdc translates a changefeed of TiCDC into a subscription. Whatever it does not know to be harmless, it translates or refuses.
package ticdc

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Changefeed is what `cdc cli changefeed create` was given, and the time zone of TiCDC's servers.
type Changefeed struct {
	Name, Config, SinkURI, SchemaRegistry, TimeZone string
	// CheckpointTS is 0 if the subscription is to begin afresh.
	CheckpointTS uint64
	// Readers is "events" or "copies", as in a Kafka sink's URI. A checkpoint implies the first.
	Readers string
}

// config has the lists of a changefeed's file. Its other settings are read as a URI's parameters are.
type config struct {
	Filter struct {
		Rules        []string
		EventFilters []eventFilter `toml:"event-filters"`
	}
	Sink struct {
		Dispatchers     []dispatcher
		ColumnSelectors []columnSelector `toml:"column-selectors"`
	}
}

type translation struct {
	Changefeed
	config
	// settings has the URI's parameters and the file's other values, by name.
	settings map[string]string

	spec     *fairfeedv1.SubscriptionSpec
	rules    sinkkind.Rules
	notes    []string
	problems []string
}

// Translate also returns what the operator must still do or know. Its error lists every problem, and quotes no secret.
func Translate(changefeed Changefeed) (_ *fairfeedv1.SubscriptionSpec, notes []string, _ error) {
	t := &translation{Changefeed: changefeed, settings: map[string]string{}}
	t.spec = &fairfeedv1.SubscriptionSpec{Name: t.Name, Start: fairfeedv1.SubscriptionSpec_TIMESTAMP}
	if t.CheckpointTS != 0 {
		t.spec.StartTs = t.CheckpointTS - 1 // TiCDC's checkpoint may stand at a DDL that it has yet to run, and its GC hold is one lower.
	} else {
		t.spec.Start = fairfeedv1.SubscriptionSpec_ROLLING
		t.note("With no --start-ts, every existing row is sent. To go on where the changefeed is, pause it and give its checkpoint.")
	}
	if err := t.readConfig(); err != nil {
		return nil, nil, err
	}
	t.translateTables()
	t.translateEventFilters()
	t.translateRoutes()
	uri := t.translateSink()
	t.noteWaiting()
	t.spec.Sink = t.rules.AddTo(uri)
	if t.problems != nil {
		return nil, nil, errors.New("these cannot be translated, so remove or change them:\n  " + strings.Join(t.problems, "\n  "))
	}
	return t.spec, t.notes, nil
}

func (t *translation) note(format string, args ...any) {
	if note := fmt.Sprintf(format, args...); !slices.Contains(t.notes, note) {
		t.notes = append(t.notes, note)
	}
}

func (t *translation) isInUTC() bool {
	return slices.Contains([]string{"", "utc", "etc/utc"}, strings.ToLower(t.TimeZone))
}

func (t *translation) refuse(format string, args ...any) {
	if problem := fmt.Sprintf(format, args...); !slices.Contains(t.problems, problem) {
		t.problems = append(t.problems, problem)
	}
}

func (t *translation) readConfig() error {
	var all map[string]any
	decoded, err := toml.Decode(t.Config, &t.config)
	if err == nil {
		_, err = toml.Decode(t.Config, &all)
	}
	if syntax, ok := errors.AsType[toml.ParseError](err); ok {
		return fmt.Errorf("line %d of the changefeed's file: %s", syntax.Position.Line, syntax.Message)
	} else if err != nil {
		return err
	}
	for _, key := range decoded.Undecoded() {
		value := any(all)
		for _, name := range key {
			table, _ := value.(map[string]any)
			value = table[name]
		}
		switch name := settingName(key); value := value.(type) {
		case map[string]any:
		case nil: // It is in a list of tables.
			t.refuse("%s: fairfeed has no such setting", key)
		case []any:
			if strings.HasSuffix(name, ".rules") { // A misplaced list would leave the changefeed with every table.
				t.refuse("%s: rules belong under [filter]", key)
			}
			t.settings[name] = strings.TrimSpace(fmt.Sprintln(value...))
		default:
			t.settings[name] = fmt.Sprint(value)
		}
	}
	return nil
}

// settingName is that of the URI's parameter, for a setting that may be either.
func settingName(key toml.Key) string {
	name := strings.ToLower(key.String())
	for _, table := range []string{"sink.", "kafka-config.", "mysql-config.", "codec-config."} {
		name = strings.TrimPrefix(name, table)
	}
	return name
}
