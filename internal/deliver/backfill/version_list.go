package backfill

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// An entry has a version's two timestamps, and its size.
	entryBytes = 8 + 8 + 4
	// A list keeps up to two blocks in memory.
	listBlockBytes = 4096 * entryBytes
	// A new file is begun when the last holds one part in listFiles of the list. A full disk then costs only that part.
	listFiles = 8
)

// versionList reads one key's changes oldest first from a store that hides its versions. A catch-up, which brings them
// newest first, says when they were made, and their values are then read as of those times. See journal/reading-history-once.md.
type versionList struct {
	pool *Pool
	// It has every version above from and up to upTo, newest first: those in blocks, and then those in oldest.
	from, upTo uint64
	blocks     []listBlock
	oldest     []byte
	// linkBytes is what its catch-ups have brought, and no read has paid for yet.
	linkBytes int64
}

type listBlock struct {
	newestTS uint64
	file     *scratch.File
	extent   scratch.Extent
}

func appendEntry(entries []byte, v tikv.Version) []byte {
	entries = binary.LittleEndian.AppendUint64(entries, v.CommitTS)
	entries = binary.LittleEndian.AppendUint64(entries, v.StartTS)
	return binary.LittleEndian.AppendUint32(entries, uint32(v.ValueBytes))
}

func firstEntry(entries []byte) tikv.Version {
	order := binary.LittleEndian
	return tikv.Version{CommitTS: order.Uint64(entries), StartTS: order.Uint64(entries[8:]), ValueBytes: int32(order.Uint32(entries[16:]))}
}

// read does the job of Store.KeyHistory.
func (l *versionList) read(ctx context.Context, request tikv.HistoryRequest, maxBytes int, visit func(*tikv.Row)) (upTo uint64, _ error) {
	if request.From >= request.To {
		return request.To, nil
	}
	if request.From < l.from || request.From >= l.upTo {
		if err := l.fill(ctx, request); err != nil {
			return 0, err
		}
	}
	entries, upTo, err := l.entriesAfter(request.From)
	if err != nil {
		l.clear()
		return 0, err
	}
	var versions []tikv.Version
	for at, bytes := len(entries)-entryBytes, 0; at >= 0; at -= entryBytes {
		v := firstEntry(entries[at:])
		if v.CommitTS <= request.From || v.CommitTS > request.To {
			continue
		}
		// Each value comes again as the next change's previous one.
		versions, bytes = append(versions, v), bytes+len(request.Span.Start)+2*int(v.ValueBytes)+changeOverheadBytes
		if bytes >= maxBytes {
			upTo = v.CommitTS
			break
		}
	}
	if err = l.pool.Store.GetVersions(ctx, request, versions, visit); errors.Is(err, tikv.ErrValueMissing) {
		l.clear()
	}
	return min(upTo, request.To), err
}

// fill lists the versions that request asks for. If the disk is full or fails, it keeps as many of the oldest as it can.
func (l *versionList) fill(ctx context.Context, request tikv.HistoryRequest) error {
	l.clear()
	l.from, l.upTo = request.From, request.To
	err := l.pool.Store.History(ctx, request, func(row *tikv.Row) bool {
		if len(l.oldest) == 2*listBlockBytes {
			l.spill()
		}
		l.oldest, l.linkBytes = appendEntry(l.oldest, row.Version()), l.linkBytes+int64(row.Size()+2*changeOverheadBytes)
		return true
	})
	if err != nil {
		l.clear()
	}
	return err
}

// spill takes the newer half of oldest out of memory.
func (l *versionList) spill() {
	lost := false
	for l.write(l.oldest[:listBlockBytes]) != nil {
		if lost = true; len(l.blocks) == 0 {
			break
		}
		l.dropNewestFile()
	}
	l.oldest = slices.Delete(l.oldest, 0, listBlockBytes)
	if lost && len(l.blocks) > 0 {
		l.upTo = l.blocks[0].newestTS
	} else if lost {
		l.upTo = firstEntry(l.oldest).CommitTS
	}
}

func (l *versionList) write(entries []byte) (err error) {
	var last *scratch.File
	if len(l.blocks) > 0 {
		last = l.blocks[len(l.blocks)-1].file
	}
	file := last
	if last == nil || last.Size() >= int64(len(l.blocks))*listBlockBytes/listFiles {
		if file, err = l.pool.Disk.Create(); err != nil {
			return err
		}
	}
	extent, err := file.Append(entries)
	if err == nil {
		l.blocks = append(l.blocks, listBlock{firstEntry(entries).CommitTS, file, extent})
	} else if file != last {
		file.Remove()
	}
	return err
}

// entriesAfter returns entries that include every version above ts and up to upTo.
func (l *versionList) entriesAfter(ts uint64) (entries []byte, upTo uint64, err error) {
	later := sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].newestTS <= ts })
	switch {
	case len(l.blocks) == 0:
		return l.oldest, l.upTo, nil
	case firstEntry(l.oldest).CommitTS > ts:
		return l.oldest, firstEntry(l.oldest).CommitTS, nil
	case later == 0:
		return nil, l.upTo, nil
	}
	block := l.blocks[later-1]
	entries, err = block.file.Read(nil, block.extent)
	return entries, block.newestTS, err
}

func (l *versionList) dropNewestFile() {
	file := l.blocks[0].file
	l.blocks = slices.DeleteFunc(l.blocks, func(b listBlock) bool { return b.file == file })
	file.Remove()
}

func (l *versionList) clear() {
	for len(l.blocks) > 0 {
		l.dropNewestFile()
	}
	l.from, l.upTo, l.oldest = 0, 0, nil
}

// versionLists is a job's lists, by key. Only the task that has a key uses its list.
type versionLists struct{ byKey sync.Map }

func (s *versionLists) of(key string, pool *Pool) *versionList {
	list, _ := s.byKey.LoadOrStore(key, &versionList{pool: pool})
	return list.(*versionList)
}

func (s *versionLists) drop(key string) {
	if list, ok := s.byKey.LoadAndDelete(key); ok {
		list.(*versionList).clear()
	}
}

func (s *versionLists) dropAll() {
	for key := range s.byKey.Range {
		s.drop(key.(string))
	}
}
