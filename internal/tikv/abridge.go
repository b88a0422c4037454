package tikv

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A node sends all rows of one command as one event, with their old values. So a small delete of large rows makes a
// message of any size. An event's group may follow its rows, which therefore cannot be passed on as they arrive.

const (
	// keptRowBytes is how much of one message's rows is kept before the last. A node cuts catch-ups at 6 MiB, so none loses a row.
	keptRowBytes = 8 << 20

	// The fields of cdcpb.ChangeDataEvent and cdcpb.Event that hold rows, and the one by which abridge marks an event.
	eventsField, rowsField, skippedField = 1, 3, protowire.MaxValidNumber
)

// abridge copies a cdcpb.ChangeDataEvent, less the rows of the events that do not fit in keptRowBytes.
// It makes room for the last row and its old value at once, since growing would hold the others twice.
func abridge(message io.Reader, mostBytes int) ([]byte, error) {
	a := abridger{reader: bufio.NewReader(message), copied: make([]byte, 0, min(mostBytes, 3*keptRowBytes))}
	err := a.copyFields(math.MaxInt, a.copyMessageField)
	return a.copied, err
}

type abridger struct {
	reader *bufio.Reader
	// at counts the bytes read.
	at     int
	copied []byte
	// skipped says that the current event has lost a row.
	skipped bool
}

func (a *abridger) copyMessageField(number protowire.Number, size int) error {
	if number != eventsField {
		return a.copyBytes(size)
	}
	a.skipped = false
	err := a.copyFields(a.at+size, a.copyEventField)
	if a.skipped {
		a.copied = protowire.AppendVarint(protowire.AppendTag(a.copied, skippedField, protowire.VarintType), 1)
	}
	return err
}

func (a *abridger) copyEventField(number protowire.Number, size int) error {
	if number != rowsField {
		return a.copyBytes(size)
	}
	before := len(a.copied)
	err := a.copyFields(a.at+size, a.copyRow)
	if a.skipped {
		a.copied = a.copied[:before]
	}
	return err
}

func (a *abridger) copyRow(_ protowire.Number, size int) error {
	if !a.skipped && len(a.copied) < keptRowBytes {
		return a.copyBytes(size)
	}
	a.skipped, a.at = true, a.at+size
	_, err := a.reader.Discard(size)
	return err
}

// copyFields copies the fields up to the offset end, or for math.MaxInt all that are left. It leaves the contents of those of bytes to copyField.
func (a *abridger) copyFields(end int, copyField func(_ protowire.Number, size int) error) error {
	for a.at < end {
		tag, err := binary.ReadUvarint(a)
		if errors.Is(err, io.EOF) && end == math.MaxInt {
			return nil
		}
		var value uint64
		if err == nil {
			value, err = binary.ReadUvarint(a)
		}
		a.copied = protowire.AppendVarint(a.copied, tag)
		switch number, kind := protowire.DecodeTag(tag); {
		case err != nil:
		case kind == protowire.VarintType:
			a.copied = protowire.AppendVarint(a.copied, value)
		case kind == protowire.BytesType && value <= uint64(max(end-a.at, 0)):
			from := len(a.copied)
			err = copyField(number, int(value))
			a.copied = slices.Insert(a.copied, from, protowire.AppendVarint(nil, uint64(len(a.copied)-from))...)
		default:
			err = errMalformed
		}
		if errors.Is(err, io.EOF) || a.at > end {
			return errMalformed
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (a *abridger) copyBytes(size int) error {
	if size > maxMessageBytes {
		return errMalformed
	}
	from := len(a.copied)
	a.copied, a.at = slices.Grow(a.copied, size)[:from+size], a.at+size
	_, err := io.ReadFull(a.reader, a.copied[from:])
	return err
}

func (a *abridger) ReadByte() (byte, error) {
	a.at++
	return a.reader.ReadByte()
}
