package tables

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

var operators = flag.Int("operators", 16, "that each run random operations on a subscription of their own")

// In each round the source runs DDLs alone, and then DDLs among rows. Each operator then finds its parts at different places among those.
func TestCopiesAreRightAfterRandomOperationsBehindDDLs(t *testing.T) {
	operateBehindDDLs(t, false, false)
}

// A copy by name has one part. Unless it has said so, it must resume exactly where it was, and so stores or acknowledges all that it applies.
func TestCopiesByNameAreRightAfterRandomOperationsBehindDDLs(t *testing.T) {
	operateBehindDDLs(t, true, false)
}

func TestCopiesByNameThatSaySoAreRightWhereverTheyResume(t *testing.T) {
	operateBehindDDLs(t, true, true)
}

func operateBehindDDLs(t *testing.T, byName, saysSo bool) {
	t.Parallel()
	const rounds, operationsInARound = 5, 3
	lab := startLab(t)
	source := newSource(t, lab.store, *seed)
	for range 40 {
		source.step()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	var all crew
	for number := range *operators {
		spec := &fairfeedv1.SubscriptionSpec{Parts: uint32(1 + number%3), CopyByName: saysSo}
		if byName {
			spec.Parts = 1
		}
		if all = append(all, newOperatorOf(ctx, lab, source, number, number%2 == 0, spec)); byName {
			all[number].placer, all[number].resumesExactly = newPlacer(), !saysSo
		}
	}
	all.each(t, func(o *operator) error {
		if o.random.IntN(4) == 0 { // Its first snapshot is unfinished.
			return nil
		}
		return o.catchUp()
	})
	for range rounds {
		quietFrom := source.now()
		source.alterAlone(10)
		quietTo := source.now()
		for range 8 {
			source.alterAlone(1)
			for range 5 {
				source.step()
			}
		}
		all.each(t, func(o *operator) error {
			o.quietFrom, o.quietTo = quietFrom, quietTo
			return o.play(operationsInARound)
		})
	}
}

type crew []*operator

// each has them all play at once, and ends the test if any fails.
func (c crew) each(t *testing.T, play func(*operator) error) {
	var working sync.WaitGroup
	for _, o := range c {
		working.Go(func() {
			if err := play(o); err != nil {
				t.Errorf("%s, with -seed %d: %v\nafter:\n%s", o.name, *seed, err, strings.Join(o.log, "\n"))
			}
		})
	}
	if working.Wait(); t.Failed() {
		t.FailNow()
	}
}

func (s *source) now() uint64 { return must(s.store.GetTimestamp(s.t.Context())) }

// alterAlone runs DDLs, mostly on tables that have rows, and changes no row.
func (s *source) alterAlone(count int) {
	for range count {
		if len(s.tables) < 3 {
			s.create()
		}
		i := s.random.IntN(len(s.tables))
		for tries := 0; len(s.tables[i].rows) == 0 && tries < 9; tries++ {
			i = s.random.IntN(len(s.tables))
		}
		if t := s.tables[i]; s.random.IntN(4) == 0 {
			t.database = shop + attic - t.database
		} else {
			s.alter(i)
		}
		s.commit()
	}
}

// operator has one subscription, and the copy that its parts share.
type operator struct {
	ctx    context.Context
	api    *client.Client
	source *source
	random *rand.Rand
	name   string
	log    []string

	parts uint32
	rules chosenRules
	// noSnapshot says that it began before the source had rows, and must ask for those of added tables.
	noSnapshot bool
	// stored has each part's last position, and byEpoch that of each epoch. Both are nil if the consumers go by their acknowledgements.
	stored  map[uint32][]byte
	byEpoch map[[2]uint64][]byte
	copy    keyedCopy
	// placer, unless nil, keeps more copies.
	placer placer
	// resumesExactly rules out whatever would take a stream behind its copy.
	resumesExactly bool
	// rescanned has the physical ids whose rows must be read from the store after some time.
	rescanned map[int64]uint64
	// hasAsked says that a command may have made a table wait.
	hasAsked bool
	// hasSetRules says that columns and conditions have been set since the export.
	hasSetRules bool
	// changes counts those that it has applied.
	changes int
	// restore imports an earlier export.
	restore func() error
	// No row changes between quietFrom and quietTo.
	createdTS, quietFrom, quietTo uint64
}

func newOperator(ctx context.Context, lab *lab, source *source, number int, parts uint32, storesPositions bool, start ...fairfeedv1.SubscriptionSpec_Start) *operator {
	return newOperatorOf(ctx, lab, source, number, storesPositions, &fairfeedv1.SubscriptionSpec{Parts: parts, Start: cmp.Or(start...)})
}

// newOperatorOf completes spec.
func newOperatorOf(ctx context.Context, lab *lab, source *source, number int, storesPositions bool, spec *fairfeedv1.SubscriptionSpec) *operator {
	o := &operator{
		ctx: ctx, api: lab.api, source: source, random: rand.New(rand.NewPCG(*seed, uint64(number))), name: fmt.Sprint("operator-", number),
		parts: spec.Parts, rules: chosenRules{follows: [3]bool{shop: true}}, copy: keyedCopy{}, rescanned: map[int64]uint64{},
	}
	if storesPositions {
		o.stored, o.byEpoch = map[uint32][]byte{}, map[[2]uint64][]byte{}
	}
	spec.Name, spec.Tables, spec.Copy, spec.Renames = o.name, []string{"shop.*", "other.*"}, fairfeedv1.SubscriptionSpec_OWN, dropRenamed
	spec.NewTables = []string{"shop.*", "attic.*"} // So the rules for columns and rows keep no table waiting.
	o.noSnapshot = spec.Start == fairfeedv1.SubscriptionSpec_NOW
	must(lab.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
	o.createdTS = source.now()
	return o
}

func (o *operator) logf(format string, args ...any) {
	o.log = append(o.log, fmt.Sprintf(format, args...))
}

func (o *operator) play(count int) error {
	defer clear(o.rescanned)
	if err := o.operate(count); err != nil {
		return err
	}
	return o.catchUp()
}

// operate waits for no watermark.
func (o *operator) operate(count int) error {
	operations := []func() error{o.changeTables, o.changeTables, o.changeView, o.changeParts, o.changeParts, o.rescan, o.seekBack, o.skipDDLs, o.exportOrImport}
	if o.placer != nil {
		operations = []func() error{o.changeTables, o.changeView, o.rescan, o.seekBack, o.seekBack, o.skipDDLs}
	}
	if o.placer != nil && (o.stored != nil || !o.resumesExactly) { // An import takes the acknowledgement back.
		operations = append(operations, o.exportOrImport, o.exportOrImport)
	}
	if o.random.IntN(3) == 0 {
		if err := o.skipDDLs(); err != nil {
			return err
		}
	}
	for range 1 + o.random.IntN(count) {
		for part := range o.parts {
			if o.random.IntN(2) == 0 {
				continue
			}
			if err := o.read(part, o.timeSince(o.quietFrom), false, o.random.IntN(3) > 0); err != nil {
				return err
			}
		}
		if err := operations[o.random.IntN(len(operations))](); err != nil {
			return err
		}
	}
	return nil
}

func (o *operator) catchUp() error {
	if o.hasAsked && (o.rules.onlyKeys || o.rules.lowestKey > 0) {
		if err := o.admit(); err != nil {
			return err
		}
	}
	end := o.source.now()
	for part := range o.parts {
		if err := o.read(part, end, true, true); err != nil {
			return err
		}
	}
	return cmp.Or(o.copy.compare(o.source, o.rules, o.rescanned), o.placer.compare(o.source, o.rules))
}

// timeSince returns that of one of the source's commits.
func (o *operator) timeSince(ts uint64) uint64 {
	states := slices.DeleteFunc(slices.Clone(o.source.states), func(s state) bool { return s.ts < ts })
	return states[o.random.IntN(len(states))].ts
}

// admit names every table. Under a rule for columns or rows, one that was recovered stops the stream, or waits after a command.
func (o *operator) admit() error {
	request := &fairfeedv1.ChangeSubscriptionRequest{Name: o.name, NewTables: new(fairfeedv1.Rules)}
	for _, t := range o.source.tables {
		request.NewTables.Rules = append(request.NewTables.Rules, databaseNames[t.database]+"."+t.name)
	}
	o.logf("admit at %d", o.source.now())
	_, err := insist(o.ctx, func() (*fairfeedv1.Subscription, error) { return o.api.ChangeSubscription(o.ctx, request) })
	o.hasAsked = false
	return err
}

func asksForTable(err error) bool { return strings.Contains(fmt.Sprint(err), "--add-table") }

// read applies a part's batches until it has reached ts, or a watermark there.
func (o *operator) read(part uint32, ts uint64, whole, acknowledge bool) error {
	err := o.readOnce(part, ts, whole, acknowledge)
	if !asksForTable(err) {
		return err
	}
	if err := o.admit(); err != nil {
		return err
	}
	return o.readOnce(part, ts, whole, acknowledge)
}

func (o *operator) readOnce(part uint32, ts uint64, whole, acknowledge bool) error {
	stream, err := o.api.Subscribe(o.ctx, o.name, client.Options{Part: part, Position: o.stored[part]})
	if status.Code(err) == codes.Aborted {
		stream, err = o.api.Subscribe(o.ctx, o.name, client.Options{Part: part})
	}
	if err != nil {
		return fmt.Errorf("part %d: %w", part, err)
	}
	defer stream.Close()
	batches := stream.Batches(client.BatchOptions{
		AllowRepeats: true, Positions: func(context.Context) ([][]byte, error) { return slices.Collect(maps.Values(o.byEpoch)), nil },
	})
	defer batches.Close()
	for acknowledged := []byte(nil); ; {
		batch, err := batches.Next(o.ctx)
		if err == nil {
			err = o.copy.apply(batch)
		}
		if asksForTable(err) && acknowledged != nil { // The stream has ended, perhaps before it has passed that on.
			if _, err := insist(o.ctx, func() (any, error) {
				return o.api.Ack(o.ctx, &fairfeedv1.AckRequest{Name: o.name, Position: acknowledged})
			}); err != nil {
				return err
			}
		}
		if err != nil {
			return fmt.Errorf("part %d: %w", part, err)
		}
		o.placer.apply(batch)
		for row, err := range batch.Rows() {
			if err == nil && row.Op != fairfeedv1.Row_SNAPSHOT {
				o.changes++
			}
		}
		if o.stored != nil {
			o.stored[part], o.byEpoch[[2]uint64{uint64(part), batch.Epoch}] = batch.Position, batch.Position
		}
		if acknowledge = acknowledge || o.resumesExactly && o.stored == nil; acknowledge {
			stream.Ack(batch.Position)
			acknowledged = batch.Position
		}
		if batch.TS >= ts && (!whole || batch.Watermark != 0) {
			o.logf("part %d reads to %d, and acknowledges: %v", part, batch.TS, acknowledge)
			return stream.Flush(o.ctx)
		}
	}
}

func (o *operator) change(request *fairfeedv1.ChangeSubscriptionRequest) error {
	request.Name = o.name
	o.logf("change at %d: %v", o.source.now(), request)
	return o.ask(func() (*fairfeedv1.Subscription, error) { return o.api.ChangeSubscription(o.ctx, request) })
}

// insist repeats a request that a busy machine has made UNAVAILABLE.
func insist[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for {
		if answer, err := request(); status.Code(err) != codes.Unavailable || !wait.Sleep(ctx, 100*time.Millisecond) {
			return answer, err
		}
	}
}

// ask follows the remedies of the refusals that are allowed: a copy loses no table unasked, and a subscription with no snapshot is sent no rows.
func (o *operator) ask(request func() (*fairfeedv1.Subscription, error)) error {
	defer func() { o.hasAsked = true }()
	_, err := insist(o.ctx, request)
	if asksForTable(err) {
		if err = o.admit(); err == nil {
			_, err = insist(o.ctx, request)
		}
	}
	if !o.noSnapshot || !strings.Contains(fmt.Sprint(err), "let every part acknowledge first") {
		return err
	}
	for part := range o.parts {
		if err := o.read(part, o.source.now(), false, true); err != nil {
			return err
		}
	}
	_, err = insist(o.ctx, request)
	return err
}

func (o *operator) changeTables() error { return o.toggle([]int{shop, attic, attic}[o.random.IntN(3)]) }

// toggle adds or removes a database's tables.
func (o *operator) toggle(database int) error {
	rule := databaseNames[database] + ".*"
	if o.rules.follows[database] = !o.rules.follows[database]; !o.rules.follows[database] {
		rule = "-" + rule
	}
	return o.change(&fairfeedv1.ChangeSubscriptionRequest{AddTables: []string{rule}, Snapshot: o.noSnapshot && o.rules.follows[database]})
}

func (o *operator) followed() []*table {
	return slices.DeleteFunc(slices.Clone(o.source.tables), func(t *table) bool { return !o.rules.follows[t.database] })
}

func (o *operator) changeView() error {
	if len(o.followed()) == 0 { // A rule that matches nothing is refused.
		return nil
	}
	request := &fairfeedv1.ChangeSubscriptionRequest{Columns: new(fairfeedv1.Rules), Where: new(fairfeedv1.Rules)}
	o.hasSetRules = true
	if o.rules.onlyKeys = o.random.IntN(3) == 0; o.rules.onlyKeys {
		request.Columns.Rules = []string{"id"}
	}
	if o.rules.lowestKey = o.random.Int64N(4); o.rules.lowestKey > 0 {
		request.Where.Rules = []string{fmt.Sprint("id >= ", o.rules.lowestKey)}
	}
	return o.change(request)
}

func (o *operator) changeParts() error {
	return o.divide(1+(o.parts+o.random.Uint32N(2))%3, o.random.IntN(2) == 0 || o.noSnapshot)
}

func (o *operator) divide(parts uint32, changesOnly bool) error {
	defer func() { o.parts = parts }()
	return o.change(&fairfeedv1.ChangeSubscriptionRequest{Parts: parts, ChangesOnly: changesOnly})
}

func (o *operator) rescan() error {
	followed := o.followed()
	if len(followed) == 0 {
		return nil
	}
	return o.rescanTable(followed[o.random.IntN(len(followed))])
}

func (o *operator) rescanTable(t *table) error {
	for _, id := range t.physical() {
		o.rescanned[id] = o.source.now()
	}
	return o.change(&fairfeedv1.ChangeSubscriptionRequest{RescanTables: []string{databaseNames[t.database] + "." + t.name}})
}

func (o *operator) seek(ts uint64) error {
	o.logf("seek to %d", ts)
	return o.ask(func() (*fairfeedv1.Subscription, error) {
		return o.api.SeekSubscription(o.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: o.name, Ts: ts})
	})
}

func (o *operator) seekBack() error {
	export, err := o.export()
	if err != nil {
		return err
	}
	ts := o.timeSince(o.createdTS)
	for _, part := range export.Subscriptions[0].Parts {
		ts = min(ts, part.CheckpointTs)
	}
	return o.seek(ts)
}

// skipDDLs passes no change of a row, so the copy must be whole afterwards.
func (o *operator) skipDDLs() error {
	sub, err := o.export()
	for i := 0; err == nil && i < len(sub.Subscriptions[0].Parts); i++ {
		if sub.Subscriptions[0].Parts[i].CheckpointTs < o.lastCommitBy(o.quietFrom) {
			err = o.read(uint32(i), o.quietFrom, false, true)
		}
	}
	if err != nil {
		return err
	}
	return o.seek(o.quietTo)
}

func (o *operator) lastCommitBy(ts uint64) uint64 {
	return o.source.states[slices.IndexFunc(o.source.states, func(s state) bool { return s.ts > ts })-1].ts
}

func (o *operator) export() (*fairfeedv1.Export, error) {
	return insist(o.ctx, func() (*fairfeedv1.Export, error) { return exportOf(o.ctx, o.api, o.name) })
}

func exportOf(ctx context.Context, api *client.Client, name string) (*fairfeedv1.Export, error) {
	export, err := api.ExportSubscriptions(ctx, new(fairfeedv1.ExportSubscriptionsRequest))
	if err == nil {
		export.Subscriptions = slices.DeleteFunc(export.Subscriptions, func(sub *fairfeedv1.ExportedSubscription) bool { return sub.Spec.Name != name })
	}
	return export, err
}

func (o *operator) exportOrImport() error {
	if o.restore != nil {
		return o.restore()
	}
	o.logf("export")
	export, err := o.export()
	parts, rules := o.parts, o.rules
	o.hasSetRules = false
	o.restore = func() error {
		o.logf("delete and import")
		o.parts, o.rules, o.restore, o.hasAsked = parts, rules, nil, true
		tries := 0
		_, err := insist(o.ctx, func() (any, error) {
			tries++
			return o.api.DeleteSubscription(o.ctx, &fairfeedv1.DeleteSubscriptionRequest{Name: o.name})
		})
		if err == nil || tries > 1 && status.Code(err) == codes.NotFound { // An earlier try may have taken effect.
			restore := func() (any, error) { return o.api.ImportSubscriptions(o.ctx, export) }
			if _, err = insist(o.ctx, restore); o.hasSetRules && strings.Contains(status.Convert(err).Message(), "has withheld data") {
				export.Claim = true
				_, err = insist(o.ctx, restore)
			}
		}
		return err
	}
	return err
}
