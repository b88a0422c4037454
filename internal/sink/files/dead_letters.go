package files

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// DeadLetters is a directory or a bucket's prefix that keeps the rows which a destination refuses, each in a file.
type DeadLetters struct{ connect connector }

// deadLetter is a stored format, which docs/sinks.md describes.
type deadLetter struct {
	Subscription string    `json:"subscription"`
	Time         time.Time `json:"time"`
	Reason       string    `json:"reason"`
	Op           string    `json:"op"`
	CommitTS     uint64    `json:"commit_ts,string"`
	Key          []byte    `json:"key"`
	Value        []byte    `json:"value"`
	Previous     []byte    `json:"previous_value,omitempty"`
}

// ParseDeadLetters reads a file or s3 URI.
func ParseDeadLetters(uri *url.URL, params *destination.Params) (*DeadLetters, error) {
	connect, err := parsePlace(uri, params)
	return &DeadLetters{connect}, err
}

// Check says what would keep a row from being stored.
func (d *DeadLetters) Check(ctx context.Context, env destination.Environment) error {
	p, err := d.connect(env)
	if err != nil {
		return err
	}
	defer p.Close()
	if err := checkMade(p); err != nil && env.Dry { // A probe would create it.
		return nil
	}
	return probe(ctx, p)
}

// checkMade fails for a folder that no Check has made. Letters there would lie on one machine's disk, below a missing mount.
func checkMade(p place) error {
	folder, isFolder := p.(*directory)
	if !isFolder {
		return nil
	}
	defer folder.watch(folder.base)()
	if _, err := folder.root.Stat(folder.base); err != nil {
		return fmt.Errorf("%w; look for a missing mount of --sink-dir, or make that folder again", err)
	}
	return nil
}

// Store returns the name of the row's file, once that is durable. A change that is refused again is stored once.
func (d *DeadLetters) Store(ctx context.Context, env destination.Environment, subscription string, c *change.Change, reason string) (string, error) {
	p, err := d.connect(env)
	if err != nil {
		return "", err
	}
	defer p.Close()
	if err := checkMade(p); err != nil {
		return "", err
	}
	letter, err := json.Marshal(deadLetter{
		Subscription: subscription, Time: time.Now().UTC(), Reason: reason,
		Op: encoding.OpName(c.Op), CommitTS: c.CommitTS, Key: c.Key, Value: c.Value, Previous: c.PreviousValue,
	})
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("%s/%d-%.8x.json", subscription, c.CommitTS, sha256.Sum256(c.Key))
	if err = p.Create(ctx, name, append(letter, '\n')); errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return name, err
}
