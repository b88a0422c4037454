package replica

import (
	"errors"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Fault says why a server has refused a statement.
type Fault int

const (
	// Passing is no refusal: the same statement may succeed later.
	Passing Fault = iota
	// InStatement says that no row is to blame.
	InStatement
	// InRow says that it might have been taken but for one of its rows.
	InRow
	// InRival says that another row has a value which that one may not share.
	InRival
	// InReference says that the row breaks a foreign key.
	InReference
)

// Refusal is a server's error that trying again would only repeat.
type Refusal struct {
	Err   error
	Fault Fault
}

func (r *Refusal) Error() string { return r.Err.Error() }
func (r *Refusal) Unwrap() error { return r.Err }

func faultOf(err error) Fault {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Fault
	}
	return Passing
}

// ErrOversized refuses a statement that was never sent.
var ErrOversized = errors.New("it is larger than the server's max_allowed_packet; raise that, and `resume`")

// inPackets halves some items until the statement that send makes of them is short enough.
func inPackets[T any](items []T, send func([]T) error) error {
	if err := send(items); len(items) < 2 || !errors.Is(err, ErrOversized) {
		return err
	}
	if err := inPackets(items[:len(items)/2], send); err != nil {
		return err
	}
	return inPackets(items[len(items)/2:], send)
}

// WriteByHalves finds the rows that a server refuses, since its error does not name them.
// write stores all of a piece or none. evict deletes rows that are in its way and out of date, and reports whether another try could succeed.
func WriteByHalves[Row any](rows []Row, write func([]Row) error, evict func([]Row) (bool, error), refuse func(Row, *Refusal) error) error {
	var sifter destination.Sifter
	for len(rows) > 0 {
		piece, evicted := rows[:sifter.Limit(len(rows))], false
		err := write(piece)
		refused, _ := errors.AsType[*Refusal](err)
		switch faultOf(err) {
		case InRival:
			evicted, err = evict(piece)
		case InRow, InReference:
			err = nil
		case Passing, InStatement:
		}
		switch {
		case err != nil || evicted:
		case refused == nil:
			sifter.Taken(len(piece))
			rows = rows[len(piece):]
		case sifter.Refused(len(piece)):
			rows, err = rows[1:], refuse(piece[0], refused)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
