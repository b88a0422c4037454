package kafka

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// spoolBytes bounds the stored keys in memory.
const spoolBytes = 1 << 20

// seededSweep is for readers who take no notices, and may have keys that the topic lacks. It takes each key that the store had
// for a row from before its partition's first record. So the topic has the last word, as it must when a clear is repeated.
type seededSweep struct {
	*sweep
	// held has the keys by partition, as changes, and is nil until the store has been read. The pieces of file have the rest.
	held      map[int32][]byte
	heldBytes int
	pieces    map[int32][]scratch.Extent
	file      *scratch.File
}

func (s *seededSweep) seed() error {
	if s.held == nil {
		if err := s.readStore(); err != nil {
			return err
		}
	}
	s.noteStored(s.held[s.pass.partition])
	for _, piece := range s.pieces[s.pass.partition] {
		encoded, err := s.file.Read(nil, piece)
		if err != nil {
			return err
		}
		s.noteStored(encoded)
		s.reader.renewDeadline()
	}
	return nil
}

func (s *seededSweep) noteStored(encoded []byte) {
	for c := range change.All(encoded) {
		s.pass.tally.Add(string(c.Value), history{last: isRow | isOwned, highest: isRow | isOwned, keyBytes: string(c.Key)})
	}
}

// readStore gives each change its record's key for a value.
func (s *seededSweep) readStore() error {
	s.held, s.pieces = map[int32][]byte{}, map[int32][]scratch.Extent{}
	partitionOf := s.partitioner(s.topic)
	err := s.readDelivered(&peerv1.ReadDeliveredRequest{Keys: s.cleared.Bounds().Proto()}, func(message *peerv1.ReadDeliveredResponse) error {
		for c := range change.All(message.Rows) {
			if !s.cleared.Contains(c.Key) {
				continue
			}
			record, err := s.records.encode(&change.Change{Key: c.Key, Op: fairfeedv1.Change_DELETE})
			if err != nil { // No reader has got such a key.
				continue
			}
			partition := int32(partitionOf(record, s.allPartitions))
			s.held[partition] = change.Append(s.held[partition], &change.Change{Key: c.Key, Value: record.Key})
			s.heldBytes += len(c.Key) + len(record.Key)
		}
		if s.heldBytes < spoolBytes {
			return nil
		}
		if err := s.spill(); err != nil {
			return fmt.Errorf("keeping the keys of a clear in --data-dir, within --disk-limit: %w", err)
		}
		return nil
	})
	if status.Code(err) == codes.OutOfRange { // Its readers may as well have begun with it.
		return nil
	}
	return err
}

func (s *seededSweep) spill() (err error) {
	if s.file == nil {
		if s.file, err = s.part.Disk.Create(); err != nil {
			return err
		}
	}
	for partition, encoded := range s.held {
		piece, err := s.file.Append(encoded)
		if err != nil {
			return err
		}
		s.pieces[partition] = append(s.pieces[partition], piece)
	}
	clear(s.held)
	s.heldBytes = 0
	return nil
}

func (s *seededSweep) close() {
	if s.file != nil {
		s.file.Remove()
	}
}
