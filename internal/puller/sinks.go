package puller

import (
	"context"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/verify"
)

// The sixteenths of memory that sinks may take in a puller, and in a process of their own.
const (
	sinkShare     = 4
	sinkOnlyShare = 12
)

// SinkConfig says whether a process runs sinks, and what they may use.
type SinkConfig struct {
	Off, AWSRole       bool
	FileDir, SecretDir string
}

func (p *Puller) newSinkHost(sixteenths int64, disk *scratch.Disk) *sink.Host {
	config := &p.config
	if config.Sinks.Off {
		sixteenths = 0
	}
	return sink.New(sink.Config{
		Self: config.Advertise, Zone: config.Zone, Catalog: sinkCatalog{p.catalog}, Etcd: p.etcd, Peer: p.peers.Conn, ReadPrevious: p.store.ReadPrevious,
		Pullers: func(ctx context.Context) ([]string, error) { return cluster.Addresses(ctx, p.etcd) }, DialOptions: config.PeerOptions,
		Environment: destination.Environment{
			FileDir: config.Sinks.FileDir, SecretDir: config.Sinks.SecretDir, TempDir: filepath.Join(config.DataDir, "sinks"), StoreID: p.store.ClusterID(),
			AWSRole: config.Sinks.AWSRole,
		},
		MemoryBytes: p.memoryShare(sixteenths), Disk: disk, Logger: config.Logger, Metrics: config.Metrics,
	})
}

func sinkOf(sub *catalog.Subscription) sink.Sink {
	_, version := sub.Sink()
	return sink.Sink{
		Source: destination.Source{Name: sub.Name, ID: sub.ID, PreviousValues: sub.AsksPreviousValues(), Tables: len(sub.Tables) > 0, KeysOnly: sub.KeysOnly},
		URI:    sub.SinkToRun(), Generation: sub.Generation, Version: version, Parts: len(sub.Parts), Imported: sub.ImportTS(),
	}
}

// sinkCatalog is the catalog as sinks see it.
type sinkCatalog struct{ *catalog.Catalog }

func (c sinkCatalog) Sinks() (sinks []sink.Sink) {
	for _, sub := range c.All() {
		if uri, _ := sub.Sink(); uri != "" && !sub.Paused && sub.Failure == "" && !c.isHeld(sub) {
			sinks = append(sinks, sinkOf(sub))
		}
	}
	return sinks
}

func (c sinkCatalog) Place(s sink.Sink) string {
	if sub := c.Cached(s.Name); sub != nil {
		return sub.SinkIdentity().GetPlace()
	}
	return ""
}

func (c sinkCatalog) isHeld(sub *catalog.Subscription) bool {
	_, held := c.Owner.Withheld(sub)
	return held
}

// stillHas returns a check that a subscription's sink is still s.
func stillHas(s sink.Sink) func(*catalog.Subscription) error {
	return func(sub *catalog.Subscription) error {
		if sinkOf(sub) != s {
			return status.Error(codes.Aborted, "the sink has changed")
		}
		return nil
	}
}

func identityOf(sub *catalog.Subscription) destination.Identity {
	stored := sub.SinkIdentity()
	return destination.Identity{
		Place: stored.GetPlace(), Shape: stored.GetShape(), Partitions: int(stored.GetPartitions()), Mark: stored.GetMark(),
		RecordKeys: destination.RecordKeys{SchemaName: stored.GetKeySchemaName(), Spaced: stored.GetSpacedKeys()},
	}
}

func (c sinkCatalog) TakeOver(ctx context.Context, s sink.Sink, part int) (sink.Turn, error) {
	sub, err := c.TakeOverSink(ctx, s.Name, uint32(part), stillHas(s))
	if err != nil {
		return sink.Turn{}, err
	}
	dues, err := c.SinkState.Dues(ctx, sub)
	if err != nil {
		return sink.Turn{}, err
	}
	start, err := c.Resume(sub, uint32(part), nil, 0)
	if err != nil {
		return sink.Turn{}, err
	}
	return sink.Turn{
		Unswept: sub.Parts[part].Territory.Intersect(sub.Unswept(uint32(part), start)), UnsweptTS: start.At.TS,
		Part: part, Session: sub.Parts[part].Session, Generation: sub.Generation, Epoch: sub.Epoch, Edition: sub.Edition, Division: sub.Division,
		AckedTS: c.Progress(sub)[part].TS, Dues: dues,
		Resumes: sub.Resumes, ImportUndid: sub.ImportUndid, ImportedAfter: sub.ImportedAfter, Identity: identityOf(sub), Passed: sub.PassedKeys(),
		LeftOut: sub.LeftOut(),
	}, nil
}

func (c sinkCatalog) Bind(ctx context.Context, s sink.Sink, found destination.Identity) (destination.Identity, error) {
	stored := &fairfeedv1.SinkIdentity{
		Place: found.Place, Shape: found.Shape, Partitions: uint32(found.Partitions), Mark: found.Mark,
		KeySchemaName: found.SchemaName, SpacedKeys: found.Spaced,
	}
	sub, err := c.SinkState.BindSink(ctx, s.Name, stored, stillHas(s))
	if err != nil {
		return destination.Identity{}, err
	}
	return identityOf(sub), nil
}

func (c sinkCatalog) Strays(s sink.Sink, part int, session uint64) (client.Keys, error) {
	sub := c.Cached(s.Name)
	if err := stillOwns(sub, s, part, session); err != nil {
		return client.Keys{}, err
	}
	return c.SinkState.Strays(sub, part), nil
}

func (c sinkCatalog) Scope(s sink.Sink, part int, session uint64) (destination.Scope, error) {
	sub := c.Cached(s.Name)
	if err := stillOwns(sub, s, part, session); err != nil {
		return destination.Scope{}, err
	}
	return destination.Scope{
		Territory: sub.Parts[part].Territory, Followed: sub.Ranges, Skipped: sub.SkippedRows(), Epoch: sub.Epoch,
		UnseenRemedy:  c.Catalog.Standing(sub).UnseenRemedy(),
		WithholdsRows: sub.Rules().WithholdRows(), Withholds: sub.Rules().Narrow(),
	}, nil
}

func (c sinkCatalog) Rescan(ctx context.Context, s sink.Sink, part int, session uint64, set keys.Set) error {
	if err := c.Confirm(ctx, s, part, session); err != nil {
		return err
	}
	uncounted := func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }
	_, err := c.Change(ctx, catalog.Change{Name: s.Name, Rescan: set, ForSink: true}, uncounted)
	return err
}

func (c sinkCatalog) NoteAllSeen(ctx context.Context, s sink.Sink, part int, session uint64) error {
	return c.SinkState.NoteAllSeen(ctx, s.Name, func(sub *catalog.Subscription) error { return stillOwns(sub, s, part, session) })
}

func (c sinkCatalog) Delivers(ctx context.Context, name string, id uint64) (bool, error) {
	sub, err := c.Refresh(ctx, name)
	if status.Code(err) == codes.NotFound {
		return false, nil
	}
	return err == nil && sub.ID == id && sinkOf(sub).URI != "", err
}

func (c sinkCatalog) FindClaim(ctx context.Context, name string, id uint64) (known, elsewhere bool, _ error) {
	return c.Owner.FindClaim(ctx, name, id)
}

func (c sinkCatalog) Standing(s sink.Sink, part int, session uint64) (sink.Standing, error) {
	sub := c.Cached(s.Name)
	if err := stillOwns(sub, s, part, session); err != nil {
		return sink.Standing{}, err
	}
	standing := sink.Standing{Epoch: sub.Epoch}
	for _, p := range c.Progress(sub) {
		if len(p.Owed) > 0 && sub.Snapshot && !sub.Rolling && p.TS == sub.StartTS {
			p.TS = 0
		}
		standing.Parts = append(standing.Parts, sink.PartStanding{TS: p.TS, Acknowledged: p.Acknowledged(), Current: p.Follows(sub)})
	}
	return standing, nil
}

func (c sinkCatalog) Followed(ctx context.Context, s sink.Sink) (own, others keys.Set, _ error) {
	sub, err := c.Refresh(ctx, s.Name)
	if err != nil {
		return nil, nil, err
	}
	return sub.Ranges, c.SinkState.FollowedByOthers(sub), stillHas(s)(sub)
}

func (c sinkCatalog) TakenUnscanned(ctx context.Context, s sink.Sink, part int) (keys.Set, error) {
	return c.SinkState.TakenUnscanned(ctx, s.Name, part, stillHas(s))
}

func (c sinkCatalog) HasNoEmptyValues(ctx context.Context, s sink.Sink) (bool, error) {
	sub, err := c.Refresh(ctx, s.Name)
	if err != nil {
		return false, err
	}
	return sub.HasNoEmptyValues(), stillHas(s)(sub)
}

func (c sinkCatalog) NoteEmptyValue(ctx context.Context, s sink.Sink) error {
	return c.SinkState.NoteEmptyValue(ctx, s.Name, stillHas(s))
}

func (c sinkCatalog) NoteLacks(ctx context.Context, s sink.Sink, part int, session uint64, lacks string) error {
	if sub := c.Cached(s.Name); sub != nil && sub.SinkLacks() == lacks {
		return nil
	}
	return c.SinkState.NoteSinkLacks(ctx, s.Name, lacks, func(sub *catalog.Subscription) error { return stillOwns(sub, s, part, session) })
}

func (c sinkCatalog) EditArchiveNotes(ctx context.Context, s sink.Sink, part int, session uint64, edit func(*fairfeedv1.ArchiveNotes)) (*fairfeedv1.ArchiveNotes, error) {
	return c.SinkState.EditArchiveNotes(ctx, s.Name, edit, func(sub *catalog.Subscription) error { return stillOwns(sub, s, part, session) })
}

func (c sinkCatalog) NoteLeftOut(ctx context.Context, s sink.Sink, part int, session uint64, add, remove keys.Set) (keys.Set, error) {
	return c.SinkState.NoteLeftOut(ctx, s.Name, add, remove, func(sub *catalog.Subscription) error { return stillOwns(sub, s, part, session) })
}

func (c sinkCatalog) Confirm(ctx context.Context, s sink.Sink, part int, session uint64) error {
	sub, err := c.Refresh(ctx, s.Name)
	if err != nil {
		return err
	}
	return stillOwns(sub, s, part, session)
}

func (c sinkCatalog) Reserve(ctx context.Context, s sink.Sink, part int, session, through uint64) (func(context.Context, uint64), error) {
	return c.SinkState.ReserveMarkers(ctx, s.Name, part, through, func(sub *catalog.Subscription) error { return stillOwns(sub, s, part, session) })
}

var errOtherOwner = status.Error(codes.Aborted, "the part has another owner")

func stillOwns(sub *catalog.Subscription, s sink.Sink, part int, session uint64) error {
	if sub == nil || sinkOf(sub) != s || sub.Parts[part].Session != session {
		return errOtherOwner
	}
	return nil
}

type awaitFunc = func(context.Context, *catalog.Subscription) error

// awaitingSinks extends a wait for the streams to the sinks, which may hold what they have read.
func (p *Puller) awaitingSinks(awaitStreams awaitFunc) awaitFunc {
	return func(ctx context.Context, sub *catalog.Subscription) error {
		if err := awaitStreams(ctx, sub); err != nil || !sub.IsSink() {
			return err
		}
		return p.sinks.AwaitRestart(ctx, sinkOf(sub))
	}
}

// adminSinks is the sinks as administration sees them.
type adminSinks struct{ *sink.Host }

func (a adminSinks) Check(ctx context.Context, spec *fairfeedv1.SubscriptionSpec, id uint64) (*peerv1.CheckSinkResponse, error) {
	source := destination.Source{Name: spec.Name, ID: id, Tables: len(spec.Tables) > 0, KeysOnly: spec.KeysOnly}
	return a.Host.Check(ctx, sink.Sink{Source: source, URI: spec.Sink, Parts: max(int(spec.Parts), 1)}, catalog.IsDryRun(ctx))
}

func (a adminSinks) Status(sub *catalog.Subscription) []*fairfeedv1.SinkStatus {
	return a.Host.Status(sinkOf(sub))
}

func (a adminSinks) CheckRoom(ctx context.Context, sub *catalog.Subscription) error {
	return a.Host.CheckRoom(ctx, sinkOf(sub))
}

func (a adminSinks) WhyWaiting(sub *catalog.Subscription, part int) string {
	return a.Host.WhyWaiting(sinkOf(sub), part)
}

func (c sinkCatalog) Subject(ctx context.Context, name string) (sink.Sink, verify.Subject, error) {
	sub, err := c.Refresh(ctx, name)
	if err == nil && (sub.Paused || c.isHeld(sub)) {
		err = status.Error(codes.FailedPrecondition, "a subscription that is paused or held reads nothing from the store; resume it first")
	}
	if err != nil {
		return sink.Sink{}, verify.Subject{}, err
	}
	subject := verify.Subject{HoldHistory: c.HoldHistory, Now: c.Now, Reader: &pullerv1.Reader{
		Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Edition: sub.Edition, Division: sub.Division, Epoch: sub.Epoch,
	}}
	for _, part := range sub.Parts {
		subject.Territories = append(subject.Territories, part.Territory)
	}
	subject.Acknowledged = func(ctx context.Context) ([]verify.Acknowledgement, error) {
		progress := c.Progress(sub) // The dues must be no older.
		dues, err := c.SinkState.Dues(ctx, sub)
		all := make([]verify.Acknowledgement, len(sub.Parts))
		for part := range min(len(all), len(progress), len(dues)) {
			all[part] = verify.Acknowledgement{TS: progress[part].TS, Due: dues[part]}
		}
		return all, err
	}
	return sinkOf(sub), subject, nil
}
