package workload

import (
	"bytes"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

const ingestMark = "/i"

// IngestedKey returns the key, just after row's, that an ingest at ts writes as its n-th.
func (l *Layout) IngestedKey(row Row, ts uint64, n int) []byte {
	key := strconv.AppendUint(append(l.Key(row), ingestMark...), ts, 10)
	return strconv.AppendInt(append(key, '.'), int64(n), 10)
}

// Ingested returns the only value that a key of an ingest ever has, and false for any other key.
func (l *Layout) Ingested(key []byte) (Version, bool) {
	if len(key) <= l.keyLen || !bytes.HasPrefix(key[l.keyLen:], []byte(ingestMark)) {
		return Version{}, false
	}
	row, ok := l.parse(key)
	seed := xxhash.Sum64(key)
	return Version{N: 1, prose: l.prose, seed: seed, Size: l.ValueSize(row, seed)}, ok && l.hasSuffix(row, key)
}

// IngestedAt returns the commit timestamp that IngestedKey was given, or 0 if key is not well formed.
func (l *Layout) IngestedAt(key []byte) uint64 {
	digits, _, _ := bytes.Cut(key[l.keyLen+len(ingestMark):], []byte("."))
	ts, _ := strconv.ParseUint(string(digits), 10, 64)
	return ts
}
