// Command replica keeps an exact copy of a subscription's keys in a bbolt file.
// While no snapshot is under way, the file holds the store's rows as of one timestamp,
// however the program is killed. The subscription's keys may be changed meanwhile.
//
//	go run ./examples/replica -subscription orders -file orders.db
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/examples/connect"
)

var (
	rowsBucket, progressBucket = []byte("rows"), []byte("progress")
	positionKey, watermarkKey  = []byte("position"), []byte("watermark")
)

func main() {
	name := flag.String("subscription", "", "a subscription of one part, which only this replica reads")
	file := flag.String("file", "replica.db", "where to keep the rows")
	once := flag.Bool("print", false, "catch up with the present, print the rows and exit")
	flag.Parse()
	if err := replicate(context.Background(), *name, *file, *once); err != nil {
		log.Fatal(err)
	}
}

func replicate(ctx context.Context, name, file string, once bool) error {
	db, err := bbolt.Open(file, 0o600, &bbolt.Options{Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	api, err := connect.Client()
	if err != nil {
		return err
	}
	defer api.Close()

	// A file with no position needs every row, whatever was acknowledged before.
	position, _, err := load(db)
	if err != nil {
		return err
	}
	for reload := position == nil; ; reload = true {
		if err := connect.CheckRawRows(ctx, api, name); err != nil {
			return err
		}
		if reload {
			if _, err := api.SeekSubscription(ctx, &fairfeedv1.SeekSubscriptionRequest{Name: name, Snapshot: true}); err != nil {
				return err
			}
			if err := db.Update(empty); err != nil {
				return err
			}
		}
		stream, err := api.Subscribe(ctx, name, client.Options{Load: func(context.Context) ([]byte, uint64, error) {
			position, watermark, err := load(db)
			if once {
				watermark = 0 // Without it, the stream's first watermark is at the present.
			}
			return position, watermark, err
		}})
		// From Subscribe, ABORTED follows a seek or an import. Later it may mean that another consumer has taken over.
		// NOT_FOUND follows a delete. Unless the name has been given to a new subscription, the seek fails and the file is kept.
		void := status.Code(err) == codes.Aborted || status.Code(err) == codes.NotFound
		if err == nil {
			err = follow(ctx, stream, db, once)
		}
		// OUT_OF_RANGE says that the store has forgotten the changes since the position. It may come at any time.
		if !void && status.Code(err) != codes.OutOfRange {
			return err
		}
		log.Printf("loading every row again: %s", status.Convert(err).Message())
	}
}

// follow saves the stream's batches, and closes it.
func follow(ctx context.Context, stream *client.Stream, db *bbolt.DB, once bool) error {
	defer stream.Close()
	batches := stream.Batches(client.BatchOptions{AllowRepeats: true}) // A row that is written twice stays the same.
	defer batches.Close()
	for {
		batch, err := batches.Next(ctx)
		if err != nil {
			return err
		}
		if err := db.Update(func(tx *bbolt.Tx) error { return save(tx, batch) }); err != nil {
			return err
		}
		// Only now, with the rows on disk, may the store forget them.
		stream.Ack(batch.Position)
		if once && batch.Watermark != 0 {
			return errors.Join(db.View(printRows), stream.Flush(ctx))
		}
	}
}

func empty(tx *bbolt.Tx) error {
	for _, bucket := range [][]byte{rowsBucket, progressBucket} {
		if err := tx.DeleteBucket(bucket); err != nil {
			return err
		}
		if _, err := tx.CreateBucket(bucket); err != nil {
			return err
		}
	}
	return nil
}

func printRows(tx *bbolt.Tx) error {
	return tx.Bucket(rowsBucket).ForEach(func(key, value []byte) error {
		_, err := fmt.Printf("%q %q\n", key, value)
		return err
	})
}

// load returns where the file left off.
func load(db *bbolt.DB) (position []byte, watermark uint64, _ error) {
	err := db.Update(func(tx *bbolt.Tx) error {
		if _, err := tx.CreateBucketIfNotExists(rowsBucket); err != nil {
			return err
		}
		progress, err := tx.CreateBucketIfNotExists(progressBucket)
		if err != nil {
			return err
		}
		position = slices.Clone(progress.Get(positionKey))
		watermark, _ = binary.Uvarint(progress.Get(watermarkKey))
		return nil
	})
	return position, watermark, err
}

// save applies a batch and records its position, all or nothing.
func save(tx *bbolt.Tx, batch *client.Batch) error {
	rows, progress := tx.Bucket(rowsBucket), tx.Bucket(progressBucket)
	// In a database that several processes can write, this stops one that was frozen while another took over.
	if !bytes.Equal(progress.Get(positionKey), batch.After) {
		return errors.New("another program has saved a position meanwhile")
	}
	for _, keys := range batch.Clear {
		if err := clearRows(rows, keys); err != nil {
			return err
		}
	}
	for c, err := range batch.Changes() {
		switch {
		case err != nil:
		case c.Op == client.Delete:
			err = rows.Delete(c.Key)
		default:
			err = rows.Put(c.Key, c.Value)
		}
		if err != nil {
			return err
		}
	}
	// A watermark of 0 tells the file's readers that it is not whole.
	if err := progress.Put(watermarkKey, binary.AppendUvarint(nil, batch.Watermark)); err != nil {
		return err
	}
	return progress.Put(positionKey, batch.Position)
}

func clearRows(rows *bbolt.Bucket, keys client.Keys) error {
	for _, r := range keys.Bounds() {
		cursor := rows.Cursor()
		for key, _ := cursor.Seek([]byte(r.Start)); key != nil && string(key) < r.End; {
			next := append(slices.Clone(key), 0)
			if keys.Contains(key) {
				if err := cursor.Delete(); err != nil {
					return err
				}
			}
			key, _ = cursor.Seek(next)
		}
	}
	return nil
}
