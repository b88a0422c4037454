// Command replica keeps an exact copy of a subscription's keys in a bbolt file.
// Once the snapshot is in, the file always holds the store's rows as of one
// timestamp, however the program is killed.
//
//	go run ./examples/replica -subscription orders -file orders.db
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"log"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

var (
	rowsBucket, progressBucket = []byte("rows"), []byte("progress")
	positionKey, watermarkKey  = []byte("position"), []byte("watermark")
)

func main() {
	server := flag.String("server", "127.0.0.1:7480", "any puller")
	name := flag.String("subscription", "", "a subscription that only this replica reads")
	file := flag.String("file", "replica.db", "where to keep the rows")
	flag.Parse()
	log.Fatal(replicate(context.Background(), *server, *name, *file))
}

func replicate(ctx context.Context, server, name, file string) error {
	db, err := bbolt.Open(file, 0o600, &bbolt.Options{Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	api, err := client.New(client.Config{Addrs: []string{server}})
	if err != nil {
		return err
	}
	defer api.Close()

	saved, err := load(db)
	if err == nil && saved.Position == nil {
		// An empty replica needs every row, whatever was acknowledged before.
		_, err = api.SeekSubscription(ctx, &fairfeedv1.SeekSubscriptionRequest{Name: name, Snapshot: true})
	}
	if err != nil {
		return err
	}
	stream, err := api.Subscribe(ctx, name, saved)
	if err != nil {
		return err
	}
	defer stream.Close()

	// Changes arrive as they commit, ahead of the checkpoint that covers them.
	var pending []client.Change
	for {
		event, err := stream.Next(ctx)
		if err != nil {
			return err
		}
		switch event.Kind {
		case client.Rows:
			pending = slices.AppendSeq(pending, event.Changes())
		case client.Checkpoint:
			covered := func(c client.Change) bool { return c.CommitTS <= event.TS }
			if err := save(db, pending, covered, event); err != nil {
				return err
			}
			pending = slices.DeleteFunc(pending, covered)
			// Only now, with the rows on disk, may the store forget them.
			stream.Ack(event.Position)
		}
	}
}

// load returns where the file left off.
func load(db *bbolt.DB) (saved client.Options, _ error) {
	err := db.Update(func(tx *bbolt.Tx) error {
		if _, err := tx.CreateBucketIfNotExists(rowsBucket); err != nil {
			return err
		}
		progress, err := tx.CreateBucketIfNotExists(progressBucket)
		if err != nil {
			return err
		}
		saved.Position = slices.Clone(progress.Get(positionKey))
		saved.LastWatermark, _ = binary.Uvarint(progress.Get(watermarkKey))
		return nil
	})
	return saved, err
}

// save applies the covered changes and records the checkpoint, all or nothing.
// Repeats need no care: a replay brings each key's changes again in order.
func save(db *bbolt.DB, changes []client.Change, covered func(client.Change) bool, checkpoint client.Event) error {
	return db.Update(func(tx *bbolt.Tx) (err error) {
		rows, progress := tx.Bucket(rowsBucket), tx.Bucket(progressBucket)
		for _, c := range changes {
			switch {
			case !covered(c):
			case c.Op == client.Delete:
				err = errors.Join(err, rows.Delete(c.Key))
			default:
				err = errors.Join(err, rows.Put(c.Key, c.Value))
			}
		}
		if checkpoint.Watermark != 0 {
			err = errors.Join(err, progress.Put(watermarkKey, binary.AppendUvarint(nil, checkpoint.Watermark)))
		}
		return errors.Join(err, progress.Put(positionKey, checkpoint.Position))
	})
}
