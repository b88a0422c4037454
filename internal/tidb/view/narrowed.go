package view

import fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"

// Narrowed returns a table as a copy sees it. One that does not suit the rules stays whole, since no stream passes it on.
func (r *Rules) Narrowed(table *fairfeedv1.Table) *fairfeedv1.Table {
	if narrowed, err := r.of(table).narrowed(); err == nil {
		return narrowed
	}
	return table
}
