package destination

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Source is the subscription that a sink delivers.
type Source struct {
	Name string
	// ID is 0 in the check of a subscription that does not exist yet.
	ID             uint64
	PreviousValues bool
	// Tables says that it follows tables, and not keys.
	Tables   bool
	KeysOnly bool
}

// Part is one owner's turn at one part of a subscription.
type Part struct {
	Source
	Generation    uint64
	Number, Count int
	// Division names how the keys are divided among the parts.
	Division uint64
	// Session is higher for each later owner.
	Session uint64
	// AckedTS is how far the former owners are known to have come.
	AckedTS uint64
	// AckedEnds joins what each part of a Log has last acknowledged of its Ends. This part's come last.
	AckedEnds []byte
	// Scope is as the driver found it before its latest call of the writer, other than Write. Any goroutine may ask.
	Scope func() Scope
	Catalog
	Numbers
	// Memory is for rows that wait, and is shared by all the parts in the process. Disk takes what outgrows it.
	Memory *budget.Bytes
	Disk   *scratch.Disk
	// Report is told each error that the writer retries by itself.
	Report func(error)
	// Refuse is told of a row that the destination can never take, and why. If it returns nil the row
	// is on record, and the writer goes on without it. Any goroutine may call it.
	Refuse func(c *change.Change, reason error) error
	// Identity is that of the destination so far. It is zero until a writer has opened it.
	Identity Identity
	Pace     *Pace
	// Skips has any if the copy is an archive. Its writer gets no skipped delete, but every clear and schema change.
	// It must delete no row for a clear or a list, nor for a schema change that it Keeps.
	Skips sinkkind.Skips
	// Unrouted gives the name that a table of the stream has at the source, by which commands pick it.
	Unrouted func(database, table string) (string, string)
}

// Catalog is what a writer may ask about its subscription.
type Catalog struct {
	// Confirm asks etcd, and fails unless Session is still the part's owner.
	Confirm func(context.Context) error
	// TakenUnscanned asks etcd for the keys that the part may be taking up with no scan and no clear, until it has acknowledged that.
	TakenUnscanned func(context.Context) (keys.Set, error)
	// Epoch returns the subscription's, which the part's stream may have yet to begin. It fails if Session is no longer the owner.
	Epoch func() (uint64, error)
	// NoteAllSeen says that the destination has had every row that its readers hold, whatever Scope.UnseenRemedy supposes.
	NoteAllSeen func(context.Context) error
	// Rescan begins an epoch in which some keys are cleared, and their rows come again.
	Rescan func(context.Context, keys.Set) error
	// Knows reports whether a subscription is this cluster's, or was until lately.
	Knows func(ctx context.Context, name string, id uint64) (bool, error)
	// Delivers asks etcd whether this cluster has a subscription, with a sink. That may be paused or stopped.
	Delivers func(ctx context.Context, name string, id uint64) (bool, error)
	// FindClaim asks the ledger whether this store has had a subscription of some name, and whether another cluster has the one of that id.
	FindClaim func(ctx context.Context, name string, id uint64) (known, elsewhere bool, _ error)
	// Vouch must be asked before a Committer replaces its parts' positions. It fails
	// if they show that rows are missing, and otherwise returns the position to put in their place.
	Vouch func(Holdings) ([]byte, error)
}

// Numbers is what the catalog keeps for a Chain. A replica reserves the numbers of its DDLs' steps, and other writers ignore it.
type Numbers struct {
	// AckedSequence is a Chain's Sequence as of the part's last acknowledgement, or 0.
	AckedSequence uint64
	// Ceiling, unless 0, is a number up to which a Chain's readers may have come. It is a guess, and no sign that anything is lost.
	Ceiling uint64
	// Forgotten says that the catalog has lost acknowledgements, so any number up to Ceiling may have had one.
	Forgotten bool
	// Reserve must cover each number before a Chain uses it, and sets the next owner's Ceiling. It fails unless Session is still the owner.
	// release lowers that to used, once the writer has ended.
	Reserve func(ctx context.Context, through uint64) (release func(ctx context.Context, used uint64), _ error)
}

// Scope is the rows that a part stands for: those in both its territory and the followed keys.
type Scope struct {
	Territory keys.Share
	// Others has the keys that other sinks deliver to the same destination.
	Followed, Others keys.Set
	// Skipped says that the subscription was asked to do without some rows or changes, and has had no full snapshot since.
	Skipped bool
	// WithholdsRows says that rules leave out some rows, and Withholds that they may leave out anything.
	WithholdsRows, Withholds bool
	Start
	// UnseenRemedy is set if the readers may hold rows that the destination has never had, and says what the operator can do.
	UnseenRemedy string
	// Epoch is as Catalog.Epoch.
	Epoch uint64
}

// Start is what the stream that is being read means for a copy of tables, as of its last list.
// The catalog may know of a later epoch, and of another position, and neither says what this stream brings.
type Start struct {
	// Owed has the keys whose rows were all to come. Only the first part has any, and of several only while the others wait for it.
	Owed keys.Set
	// Changed has the tables of which new rules send other columns or rows.
	Changed keys.Set
	// Narrowed has those from which new rules take columns or rows. Only they lose their rows before a reload has replaced them.
	Narrowed keys.Set
}

// Secure must succeed before a list takes away rows that the copy is to have again. It does if this stream brings all of those.
// Otherwise it asks for them, and ends the turn.
func (p Part) Secure(ctx context.Context, set keys.Set) error {
	if len(set.Subtract(p.Scope().Owed)) == 0 {
		return nil
	}
	return p.Renew(ctx, set)
}

// Renew asks for the rows of some keys in a new epoch. It ends the turn, so that nothing is written or deleted before that epoch.
func (p Part) Renew(ctx context.Context, set keys.Set) error {
	return cmp.Or(p.Rescan(ctx, set), ErrChanged)
}

// ErrChanged ends an owner's turn, so that the next begins in the subscription's epoch.
var ErrChanged = status.Error(codes.Aborted, "the subscription has changed")

// CheckEpoch fails if rows of some epoch could follow the tables that the leading part has defined for a later one.
func (p Part) CheckEpoch(epoch uint64) error {
	if !p.Tables || p.Number == 0 {
		return nil
	}
	latest, err := p.Epoch()
	if err == nil && latest > epoch {
		return ErrChanged
	}
	return err
}

// CheckOwnerIsGone fails until the owner of a table has released its claim. One that is paused, late or moved has not.
// writing gives away another store's subscription of a name that this store has too. One that this cluster has deleted may be slow to hang up.
func (c Catalog) CheckOwnerIsGone(ctx context.Context, owner Source, writing bool, table, remedy string) error {
	switch delivers, err := c.Delivers(ctx, owner.Name, owner.ID); {
	case err != nil:
		return err
	case delivers:
		return Permanentf("%s belongs to the subscription %.128q, which still exists; %s", table, owner.Name, remedy)
	}
	switch known, elsewhere, err := c.FindClaim(ctx, owner.Name, owner.ID); {
	case err != nil:
		return err
	case !known:
		return Permanentf("%s belongs to the subscription %.128q, which may be another store's; if it is gone, "+
			"create one of that name here and delete that; or %s", table, owner.Name, remedy)
	case elsewhere:
		return Permanentf("%s belongs to the subscription %.128q, which another cluster has; delete it there, or if that cluster is gone, "+
			"create one of that name here with --claim and delete that; or %s", table, owner.Name, remedy)
	}
	if known, err := c.Knows(ctx, owner.Name, owner.ID); err != nil || known || !writing {
		return err
	}
	return Permanentf("%s belongs to the subscription %.128q, for which another cluster is writing; %s", table, owner.Name, remedy)
}

// CheckPlaceIsFree is CheckOwnerIsGone for a destination that has one owner, and has refused any other store.
func (c Catalog) CheckPlaceIsFree(ctx context.Context, owner Source) error {
	return c.CheckOwnerIsGone(ctx, owner, false, "the destination", "add the tables to that one, or choose another place")
}
