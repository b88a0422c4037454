package pipeline

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A stream keeps no definition of its own: it shares each as it arrives, and alters only a copy, which it shares in turn.

func shareStep(step *pullerv1.SchemaStep) {
	switch kind := step.Step.(type) {
	case *pullerv1.SchemaStep_Table:
		shareChange(kind.Table)
	case *pullerv1.SchemaStep_Unchanged:
		kind.Unchanged = schema.Share(kind.Unchanged, nil)
	}
}

func shareChange(c *fairfeedv1.TableChange) {
	c.Before = schema.Share(c.Before, nil)
	if after := schema.Share(c.After, c.Before); after != c.Before { // One pointer for both would say that nothing has happened.
		c.After = after
	}
}

// Relayed runs read, and shares and counts the definitions that it brings.
func Relayed(ctx context.Context, request *fairfeedv1.SubscribeRequest, out Output, read Read) error {
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	holdings := definitions.open()
	defer holdings.release()
	send := holdings.counting(out.Event)
	var refusal error
	err := read(ctx, request, Output{out.Changes, func(event *fairfeedv1.SubscribeResponse) error {
		if shareEvent(event); event.GetOpened() != nil {
			holdings.release()
		}
		if refusal = send(event); refusal != nil {
			refuse(refusal) // or read would blame its puller, and try another
		}
		return refusal
	}})
	return cmp.Or(refusal, err)
}

func shareEvent(event *fairfeedv1.SubscribeResponse) {
	tables := event.GetTables().GetTables()
	for i, table := range tables {
		tables[i] = schema.Share(table, nil)
	}
	for _, c := range event.GetSchemaChange().GetTables() {
		shareChange(c)
	}
}

// setAddedValues is row.SetAddedValues for shared definitions.
func setAddedValues(c *fairfeedv1.TableChange) error {
	after := c.After
	if slices.Equal(c.Before.GetColumns(), after.GetColumns()) {
		return nil
	}
	c.After = proto.CloneOf(after)
	err := row.SetAddedValues(c)
	c.After = schema.Share(c.After, after)
	return err
}

// withOriginalValues is row.SetOriginalValues for a shared definition.
func withOriginalValues(table *fairfeedv1.Table) *fairfeedv1.Table {
	if !slices.ContainsFunc(table.Columns, func(c *fairfeedv1.Column) bool { return c.OriginalDefault != nil }) {
		return schema.Share(table, nil)
	}
	valued := proto.CloneOf(table)
	row.SetOriginalValues(valued)
	return schema.Share(valued, table)
}
