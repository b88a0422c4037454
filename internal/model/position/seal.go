package position

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// KeyBytes is the length of a Key.
const KeyBytes = 32

// Key hides the ranges of one subscription's positions. A sealed token is also a valid one of a wider position,
// so whoever lacks the key only reads some rows again. See journal/sealed-positions.md.
type Key []byte

// NewKey returns a random one.
func NewKey() Key {
	key := make(Key, KeyBytes)
	_, _ = rand.Read(key) // It never fails.
	return key
}

func (k Key) aead() (cipher.AEAD, error) {
	block, err := aes.NewCipher(k)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Seal returns a token that shows wider, and that Open reads as exact.
func (k Key) Seal(reader *pullerv1.Reader, exact, wider Position) ([]byte, error) {
	aead, err := k.aead()
	if err != nil {
		return nil, err
	}
	ranges, err := proto.Marshal(exact.body(nil))
	if err != nil {
		return nil, err
	}
	wider.sealed = &pullerv1.Sealed{Ranges: aead.Seal(nil, nil, ranges, nil)}
	return Encode(reader, wider)
}

// Open is Decode, with the exact ranges if k has sealed them.
func (k Key) Open(token []byte) (*pullerv1.Reader, Position, error) {
	reader, shown, err := Decode(token)
	sealed := shown.sealed
	shown.sealed = nil
	if body := k.unseal(sealed); body != nil {
		body.Ts, body.SnapshotRows, body.SnapshotBytes = shown.TS, shown.Rows, shown.Bytes // The consumer may have set these.
		body.Unscanned = append(body.Unscanned, sealed.Unscanned...)
		return reader, fromBody(body), nil
	}
	return reader, shown, err
}

// unseal returns nil unless k has sealed it.
func (k Key) unseal(sealed *pullerv1.Sealed) *pullerv1.Token {
	if sealed == nil {
		return nil
	}
	aead, err := k.aead()
	if err != nil {
		return nil
	}
	body := new(pullerv1.Token)
	if ranges, err := aead.Open(nil, nil, sealed.Ranges, nil); err != nil || proto.Unmarshal(ranges, body) != nil {
		return nil
	}
	return body
}

// AlsoUnscanned returns p with more keys to scan, whether or not it is sealed.
func (p Position) AlsoUnscanned(more keys.Set) Position {
	if p.Unscanned = p.Unscanned.Union(more); p.sealed != nil {
		p.sealed = &pullerv1.Sealed{Ranges: p.sealed.Ranges, Unscanned: keys.SetFromProto(p.sealed.Unscanned).Union(more).Proto()}
	}
	return p
}
