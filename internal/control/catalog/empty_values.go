package catalog

import (
	"context"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// HasNoEmptyValues reports whether a sink has been given all the rows and changes of s so far, and has found no value of no bytes.
func (s *Subscription) HasNoEmptyValues() bool { return s.head.NoEmptyValues && !s.SkippedRows() }

// NoteEmptyValue must succeed before a sink delivers such a value. It changes nothing if check fails.
func (c *Catalog) NoteEmptyValue(ctx context.Context, name string, check func(*Subscription) error) error {
	_, err := c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		head.NoEmptyValues = false
		return check(sub)
	})
	return err
}
