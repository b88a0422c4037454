package replica

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

var plainRule = regexp.MustCompile(`^\w+\.\w+$`)

// asRule returns the shell's word for a rule that picks just this table of the source.
func asRule(name Name) string {
	if plainRule.MatchString(name.String()) {
		return name.String()
	}
	escape := strings.NewReplacer(`"`, `""`, `'`, `'\''`).Replace
	return `'"` + escape(name.Database) + `"."` + escape(name.Table) + `"'`
}

func (w *writer) unrouted(name Name) Name {
	name.Database, name.Table = w.turn.Unrouted(name.Database, name.Table)
	return name
}

func (w *writer) reloadRemedy() string {
	return fmt.Sprintf("run `fairfeed subscription seek %s --to now --snapshot --force`", w.turn.Name)
}

// No remedy destroys rows that may be the only copy. So a table is renamed to make way, and never dropped.

// adoptionCost ends an error for which an operator may think of adopt=true.
const adoptionCost = "With adopt=true in the URI, a snapshot would delete each of its rows that the source lacks"

func (w *writer) makeWayRemedy(name Name) string {
	return "rename the table at the replica and `resume`, or " + w.leaveOutRemedy(name)
}

func (w *writer) leaveOutRemedy(name Name) string {
	action := "leave the table out"
	for _, t := range w.owned {
		if t.Name == name { // The sink drops its own table once that is left out.
			action = "rename the table at the replica, which keeps its rows, and leave it out"
		}
	}
	for _, source := range w.wanted {
		if nameOf(w.conn, source) == name {
			name = Name{source.Database, source.Name}
			break
		}
	}
	return fmt.Sprintf("%s with `fairfeed subscription change %s --remove-table %s`", action, w.turn.Name, asRule(w.unrouted(name)))
}

func (w *writer) explainDDL(name Name, err error) error {
	if faultOf(err) == Passing {
		return err
	}
	if w.progress.RestoredTS != 0 {
		return w.notRestored(name, err)
	}
	return destination.Permanentf("%s cannot be made as the source has it: %w; remove the obstacle at the replica and `resume`, or change the table at the source and %s, or %s",
		name, err, w.reloadRemedy(), w.leaveOutRemedy(name))
}

func (w *writer) needsSnapshot(t *Table, why string) error {
	return destination.Permanentf("%s %s; %s, or %s", t.Name, why, w.reloadRemedy(), w.leaveOutRemedy(t.Name))
}

func (w *writer) explainWrite(t *Table, err error) error {
	if faultOf(err) == Passing || destination.IsPermanent(err) {
		return err
	}
	return destination.Permanentf("%s cannot be written: %w; undo what was done to the table at the replica and `resume`, or rename it there and %s", t.Name, err, w.reloadRemedy())
}
