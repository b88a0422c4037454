package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// plansAtOnce is how many subscriptions are previewed side by side. Each may wait a second for TiDB's definitions.
const plansAtOnce = 8

// applier makes the subscriptions what some files say.
type applier struct {
	*invocation
	files                                map[string]specFile
	dryRun, prune, changesOnly, snapshot bool
}

// plan is what would make one subscription as its file says, or delete it.
type plan struct {
	Name    string   `json:"name"`
	Action  string   `json:"action"`
	Details []string `json:"details"`
	// asks says that data would be sent, reloaded or deleted.
	asks  bool
	steps []func() error
	// state is the subscription as the plan saw it, or as its last step left it. A step acts on no other.
	state *fairfeedv1.Subscription
	// destination is as in Effects.
	destination string
}

func newApplyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply",
		Short: "Make the subscriptions what some YAML files say",
		Long: `Make the subscriptions what some YAML files say. They keep their positions.

It prints its plan, and asks before anything is newly sent, reloaded or deleted. A second run changes nothing.`,
		Example: "  fairfeed subscription describe orders --yaml > feeds/orders.yaml\n  fairfeed apply -f feeds --dry-run",
		Args:    takes(0),
	}
	a, flags := new(applier), cmd.Flags()
	paths := flags.StringArrayP("file", "f", nil, "a YAML `FILE` of one subscription, a folder of them, or - for standard input; may be repeated")
	flags.BoolVar(&a.dryRun, "dry-run", false, "print the plan, and change nothing")
	flags.BoolVar(&a.prune, "prune", false, "delete every subscription that no file names")
	flags.BoolVar(&a.changesOnly, "changes-only", false, "send no existing rows for what is changed, as in change and update")
	flags.BoolVar(&a.snapshot, "snapshot", false, "send them even to a subscription that began with no snapshot")
	flags.Bool("force", false, "do not ask first")
	return remote(cmd, func(in *invocation, _ []string) (err error) {
		if len(*paths) == 0 || a.changesOnly && a.snapshot {
			return usagef("give --file with a file or a folder, and at most one of --changes-only and --snapshot")
		}
		a.invocation = in
		if a.files, err = readSpecFiles(cmd, *paths); err != nil {
			return err
		}
		return a.run()
	})
}

func (a *applier) run() error {
	plans, err := a.planAll()
	if err != nil {
		return err
	}
	if err := a.print(plans); err != nil || a.dryRun {
		return err
	}
	if !forced(a.cmd) && slices.ContainsFunc(plans, func(p *plan) bool { return p.asks }) {
		if err := confirm(a.cmd, "Apply this plan?"); err != nil {
			return err
		}
		shown := plans
		if plans, err = a.planAll(); err != nil {
			return err
		}
		if !slices.EqualFunc(plans, shown, func(p, q *plan) bool {
			return p.Name == q.Name && p.Action == q.Action && slices.Equal(p.Details, q.Details)
		}) {
			return errors.New("the subscriptions or their tables have changed since the plan was made, so nothing was done; try again")
		}
	}
	for done, p := range plans {
		for _, step := range p.steps {
			if err := step(); err != nil {
				return fmt.Errorf("only the first %d of %d subscriptions are done, and apply may be repeated: %w", done, len(plans), err)
			}
		}
	}
	// An earlier run may have stored a change that some puller has yet to follow.
	if _, err := call(a.invocation, a.api.ListSubscriptions, &fairfeedv1.ListSubscriptionsRequest{AwaitPullers: true}); err != nil || len(plans) == 0 {
		return err
	}
	a.cmd.PrintErrln("Applied.")
	return nil
}

// planAll returns the plans that change something, by name. Deletes come last, so that a failure loses no position.
func (a *applier) planAll() ([]*plan, error) {
	list, err := call(a.invocation, a.api.ListSubscriptions, new(fairfeedv1.ListSubscriptionsRequest))
	if err != nil {
		return nil, err
	}
	names := slices.Sorted(maps.Keys(a.files))
	if err := a.checkOwners(names); err != nil {
		return nil, err
	}
	plans, errs := make([]*plan, len(names)), make([]error, len(names))
	var planning errgroup.Group
	planning.SetLimit(plansAtOnce)
	for i, name := range names {
		planning.Go(func() error {
			plans[i] = &plan{Name: name}
			errs[i] = a.plan(plans[i], a.files[name])
			return nil
		})
	}
	if err := errors.Join(append(errs, planning.Wait())...); err != nil {
		return nil, err
	}
	plans = slices.DeleteFunc(plans, func(p *plan) bool { return len(p.steps) == 0 })
	if err := a.checkApart(plans); err != nil {
		return nil, err
	}
	for _, sub := range list.GetSubscriptions() {
		if name := sub.GetSpec().GetName(); a.prune && a.files[name].draft == nil {
			step := func() error {
				_, err := call(a.invocation, a.api.DeleteSubscription, &fairfeedv1.DeleteSubscriptionRequest{Name: name, IfEpoch: sub.IfEpoch})
				return err
			}
			details := []string{"Its position is lost. A sink's destination keeps its rows."}
			plans = append(plans, &plan{Name: name, Action: "delete", Details: details, asks: true, steps: []func() error{step}})
		}
	}
	return plans, nil
}

// checkOwners refuses two files for a place that has one owner. A create waits there for the owner's delete, which would never come.
func (a *applier) checkOwners(names []string) error {
	owners := make(map[string]string)
	for _, name := range names {
		file := a.files[name]
		place := sinkkind.OwnedPlace(file.spec.Sink)
		if owner := owners[place]; owner != "" && place != "" {
			return file.errorAt("sink", fmt.Errorf("%s has the same server and pattern, which one subscription owns; give one of them another pattern", owner))
		}
		owners[place] = file.path
	}
	return nil
}

// checkApart refuses two plans that would each pass alone, and of which the first would take the other's destination.
func (a *applier) checkApart(plans []*plan) error {
	for i, p := range plans {
		for _, earlier := range plans[:i] {
			if p.destination == "" || !subscription.MayBeOne(p.destination, earlier.destination) {
				continue
			}
			file, other := a.files[p.Name], a.files[earlier.Name]
			if sinkkind.Of(file.spec.Sink).IsFolder || len(file.ranges.Intersect(other.ranges)) > 0 {
				return file.errorAt("sink", fmt.Errorf("%s may have the same destination, and each would delete the other's rows; "+
					"choose another, or give each webhook a different receiver=NAME", other.path))
			}
		}
	}
	return nil
}

func (a *applier) plan(p *plan, file specFile) error {
	want := file.spec
	sub, err := call(a.invocation, a.api.DescribeSubscription, &fairfeedv1.DescribeSubscriptionRequest{Name: want.Name})
	switch {
	case status.Code(err) == codes.NotFound:
		p.Action, p.asks = "create", true
		p.noteFields(new(fairfeedv1.SubscriptionSpec), want)
		if p.note("Snapshot:", snapshotPromises[want.Start]); want.StartTs != 0 {
			p.note("Start:", notation.Timestamp(want.StartTs))
		}
		request := &fairfeedv1.CreateSubscriptionRequest{Spec: want, SqlKeysOnly: file.sqlKeysOnly}
		return addStep(a, p, file, a.api.CreateSubscription, request, &request.Preview, func(string) {})
	case err != nil:
		return file.errorAt("", err)
	case sub.GetEtcdError() != "":
		return file.errorAt("", errors.New(sub.GetEtcdError()))
	}
	have := sub.GetSpec()
	p.state = sub
	if err := checkPermanent(file, have); err != nil {
		return err
	}
	want.Copy, p.Action = cmp.Or(want.Copy, have.Copy), "change"
	differs := p.noteFields(have, want)
	ofKeys, ofRules := differs("prefixes", "ranges", "parts"), differs("tables", "columns", "where", "new_tables", "swaps", "renames")
	ofSink := differs("sink", "routes", "skip")
	p.asks = ofKeys || ofRules || ofSink
	var errs []error
	if ofSink || differs("copy", "priority", "scan_rate") {
		request := &fairfeedv1.UpdateSubscriptionRequest{Name: want.Name, Priority: &want.Priority, ScanRowsPerSecond: &want.ScanRowsPerSecond}
		if differs("copy") {
			request.Copy = want.Copy
		}
		if ofSink && (ofKeys || ofRules) { // In either order, one destination could get what was not meant for it.
			return file.errorAt("sink", errors.New("change the sink in one run, and the keys, rules or parts in another"))
		} else if ofSink {
			request.Sink = &want.Sink
		}
		if request.GetSink() != "" {
			request.ChangesOnly, request.Snapshot = a.changesOnly, a.snapshot
		}
		errs = append(errs, addStep(a, p, file, a.api.UpdateSubscription, request, &request.Preview, func(string) {
			if request.IfRevision = p.state.IfRevision; ofSink {
				request.IfEpoch = p.state.IfEpoch
			}
		}))
	}
	change := func(request *fairfeedv1.ChangeSubscriptionRequest) {
		request.Name, request.ChangesOnly, request.Snapshot, request.SqlKeysOnly = want.Name, a.changesOnly, a.snapshot, file.sqlKeysOnly
		errs = append(errs, addStep(a, p, file, a.api.ChangeSubscription, request, &request.Preview, func(digest string) {
			request.Confirmed, request.IfEpoch = digest, p.state.IfEpoch
		}))
	}
	if ofRules {
		change(rulesChange(want, differs))
	}
	if ofKeys {
		wanted, had := keysOf(want), keysOf(have)
		request := &fairfeedv1.ChangeSubscriptionRequest{
			Add: &fairfeedv1.Keys{Ranges: wanted.Subtract(had).Proto()}, Remove: &fairfeedv1.Keys{Ranges: had.Subtract(wanted).Proto()},
		}
		if differs("parts") {
			request.Parts = want.Parts
		}
		change(request)
	}
	return cmp.Or(errs...)
}

// checkPermanent refuses a file that differs in what only a create sets. The start is spared, since it may be relative.
func checkPermanent(file specFile, have *fairfeedv1.SubscriptionSpec) error {
	want, remedy := file.spec, "delete the subscription first, or give the file another name"
	var field string
	switch {
	case (len(want.Tables) > 0) != (len(have.Tables) > 0):
		return file.errorAt("name", fmt.Errorf("a subscription cannot change between tables and keys; %s", remedy))
	case want.PreviousValues != have.PreviousValues:
		field = "previous_values"
	case want.KeysOnly != have.KeysOnly:
		field = "keys_only"
	case want.CopyByName != have.CopyByName:
		field = "copy_by_name"
	case file.snapshot != unsaid && snapshotWords[want.Start] != snapshotWords[have.Start]:
		field, remedy = "snapshot", "leave it out, and to send the rows again, seek with --snapshot"
	default:
		return nil
	}
	return file.errorAt(field, fmt.Errorf("subscription %q was created with another %s, which cannot change; %s", have.Name, field, remedy))
}

// rulesChange replaces only the kinds of rule that differ, since a rule that is given admits the tables that it names.
func rulesChange(want *fairfeedv1.SubscriptionSpec, differs func(...string) bool) *fairfeedv1.ChangeSubscriptionRequest {
	replace := func(field string, rules ...[]string) *fairfeedv1.Rules {
		if !differs(field) {
			return nil
		}
		return &fairfeedv1.Rules{Rules: slices.Concat(rules...)}
	}
	removeAll := []string{""}
	return &fairfeedv1.ChangeSubscriptionRequest{
		Tables: replace("tables", want.Tables), NewTables: replace("new_tables", removeAll, want.NewTables),
		Columns: replace("columns", removeAll, want.Columns), Where: replace("where", removeAll, want.Where),
		Swaps:   cmp.Or(want.Swaps, fairfeedv1.SubscriptionSpec_SWAPS_ALLOW),
		Renames: cmp.Or(want.Renames, fairfeedv1.SubscriptionSpec_RENAMES_STOP),
	}
}

// addStep previews a request, and adds it to p with its effects. preview points at that field of the request.
// pin has the request name p's state, and the digest of its preview's list.
func addStep[Request proto.Message, Option any](
	a *applier, p *plan, file specFile, method func(context.Context, Request, ...Option) (*fairfeedv1.Subscription, error),
	request Request, preview *bool, pin func(digest string),
) error {
	*preview = true
	sub, err := call(a.invocation, method, request)
	*preview, p.destination = false, sub.GetEffects().GetDestination()
	if sub.GetEffects().GetMoves() {
		how := ", which starts at the position"
		if sub.GetEffects().GetLoaded().GetCount() > 0 {
			how = ", which gets a snapshot"
		}
		p.note("Moves:", "to another destination"+how)
	}
	if sub.GetEffects().GetEmpties() {
		p.note("Emptied:", "its topics, which get a delete of each row that they have had")
	}
	for _, line := range listLines(sub.GetListChange()) {
		p.note(line[0], line[1])
	}
	p.noteScope("Loaded:", sub.GetEffects().GetLoaded())
	p.noteScope("Reloaded:", sub.GetEffects().GetReloaded())
	p.noteScope("Deleted:", sub.GetEffects().GetDeleted())
	p.steps = append(p.steps, func() (err error) {
		pin(sub.GetListChange().GetDigest())
		p.state, err = call(a.invocation, method, request)
		return file.errorAt("", err)
	})
	return file.errorAt("", err)
}

// noteFields lists the values that go and come, and returns a test for whether any of some fields differs.
func (p *plan) noteFields(have, want *fairfeedv1.SubscriptionSpec) (differs func(...string) bool) {
	former, differing := fieldsOf(have), map[string]bool{}
	for i, field := range fieldsOf(want) {
		had := former[i].values
		if field.name == "name" || field.name == "start" || field.name == "snapshot" || slices.Equal(had, field.values) {
			continue
		}
		differing[field.name] = true
		gone, added := filter.Without(had, field.values), filter.Without(field.values, had)
		for _, text := range gone {
			p.Details = append(p.Details, "- "+field.name+": "+text)
		}
		for _, text := range added {
			p.Details = append(p.Details, "+ "+field.name+": "+text)
		}
		if len(gone)+len(added) == 0 {
			p.Details = append(p.Details, "~ "+field.name+": in another order")
		}
	}
	return func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return differing[name] })
	}
}

func (p *plan) noteScope(label string, scope *fairfeedv1.Effects_Scope) {
	names := scope.GetTables()
	for _, r := range scope.GetRanges() {
		names = append(names, notation.Range(r))
	}
	if more := scope.GetCount() - uint64(len(names)); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	for _, name := range names {
		p.note(label, name)
		label = ""
	}
}

func (p *plan) note(label, text string) {
	p.Details = append(p.Details, fmt.Sprintf("%-12s%s", label, text))
}

func (a *applier) print(plans []*plan) error {
	if a.json {
		return json.NewEncoder(a.cmd.OutOrStdout()).Encode(map[string]any{"plan": plans})
	}
	return a.show(nil, func(out page) {
		count := map[string]int{}
		for _, p := range plans {
			out.linef("%s: %s", p.Name, p.Action)
			for _, line := range p.Details {
				out.linef("  %s", line)
			}
			count[p.Action]++
		}
		same := len(a.files) - count["create"] - count["change"]
		out.linef("%d to create, %d to change, %d to delete, %d unchanged.", count["create"], count["change"], count["delete"], same)
	})
}
