package encoding

import (
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // for a machine that has no zones

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// zone is the time zone of a protocol that writes each TIMESTAMP with no mark.
type zone struct {
	// location is nil for UTC.
	location *time.Location
	// copies says that readers find rows by their keys.
	copies bool
	// substitutes lets a value that the protocol cannot write become another.
	substitutes bool
}

func parseZone(params *destination.Params) zone {
	z := zone{copies: !strings.EqualFold(params.Text("readers"), "events")}
	switch location, err := time.LoadLocation(params.Text("time-zone")); {
	case err != nil || location == time.Local:
		params.Failf("time-zone must be a name such as UTC or Asia/Shanghai")
	case location != time.UTC:
		z.location = location
	}
	return z
}

func (z zone) shape() string {
	if z.location == nil {
		return ""
	}
	return "&time-zone=" + z.location.String()
}

func (z zone) shifts(c *fairfeedv1.Column) bool {
	return z.location != nil && c.Type == fairfeedv1.Column_TIMESTAMP
}

// local returns v, or a copy in space that has the zone's clock.
func (z zone) local(c *fairfeedv1.Column, v, space *row.Value) *row.Value {
	if !z.shifts(c) {
		return v
	}
	*space = v.In(z.location)
	return space
}

// LocalizeDefaults puts the constants of a table's columns in the time zone of a protocol's rows, in which its readers run a DDL.
func LocalizeDefaults(protocol Protocol, table *fairfeedv1.Table) {
	c, _ := protocol.(canal)
	for _, column := range table.GetColumns() {
		for _, constant := range []**string{&column.DefaultValue, &column.OriginalDefault} {
			alone := &fairfeedv1.Column{Type: column.Type, Scale: column.Scale, LocalDefaults: column.LocalDefaults, DefaultValue: *constant}
			if v, ok := row.Default(alone); ok && c.shifts(column) {
				*constant = new(v.In(c.location).String())
			}
		}
	}
}

// checkUnique fails for a time whose text an earlier one had, before the clocks were put back.
func (z zone) checkUnique(c *fairfeedv1.Column, v *row.Value) error {
	instant, valid := v.Time()
	if !valid || !z.copies || !z.shifts(c) {
		return nil
	}
	instant = instant.In(z.location)
	began, _ := instant.ZoneBounds()
	_, offset := instant.Zone()
	if _, former := began.Add(-time.Second).Zone(); !began.IsZero() && instant.Sub(began) < time.Duration(former-offset)*time.Second {
		return fmt.Errorf("its key's column %q has a time that %s has twice, as UTC does not", c.Name, z.location)
	}
	return nil
}
