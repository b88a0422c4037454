package sink

import (
	"context"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/verify"
)

// slicePatience is how long a slice waits for a watermark, while other audits wait for it.
const slicePatience = 3 * time.Second

// storePatience is how long a flush waits for etcd to take a change of what the copy lacks.
const storePatience = time.Second

// startAudit does nothing unless the writer has an audit.
func (d *delivery) startAudit(ctx context.Context, writer destination.Writer) (stop func()) {
	d.noteProof(writer)
	audited, ok := writer.(destination.Audited)
	if !ok {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var auditing sync.WaitGroup
	auditing.Go(func() { audited.Audit(ctx, d.compareSlice) })
	return func() {
		cancel()
		auditing.Wait()
	}
}

func (d *delivery) compareSlice(ctx context.Context, freeze func(context.Context) (destination.Slice, error)) (found destination.Comparison, _ error) {
	err := d.host.withComparison(ctx, d.host.comparisons.beginAudit, func(ctx context.Context, config verify.Config) error {
		sink, subject, err := d.host.Catalog.Subject(ctx, d.Name)
		if err != nil {
			return err
		}
		if sink != d.Sink {
			return destination.ErrChanged
		}
		config.Subject, config.Progress, config.Patience = subject, new(verify.Progress), slicePatience
		config.Stopped = func() error { return nil }
		return contain.Run(func() (err error) {
			found, err = verify.Slice(ctx, config, freeze)
			return err
		})
	})
	return found, err
}

// noteProof keeps what the writer knows of its copy in the status, which outlasts the attempt.
func (d *delivery) noteProof(writer destination.Writer) {
	proving, ok := writer.(destination.Proving)
	if !ok {
		return
	}
	proof := proving.Proof()
	proof.Lacks, proof.Activity = oneLine(proof.Lacks, maxErrorBytes), oneLine(proof.Activity, maxErrorBytes/4)
	d.mu.Lock()
	before := d.state.Proof
	d.state.Proof = proof
	d.mu.Unlock()
	if proof.Lacks != before.Lacks && proof.Lacks != "" {
		d.logger.Warn("a copy is incomplete", "reason", proof.Lacks)
	}
	if proof != before {
		d.host.changed.Raise()
	}
}

// storeLacks is for after a flush, since a writer that has just been opened has yet to look at its columns.
func (d *delivery) storeLacks(ctx context.Context, turn Turn, writer destination.Writer) {
	if _, ok := writer.(destination.Proving); ok {
		ctx, cancel := context.WithTimeout(ctx, storePatience)
		defer cancel()
		_ = d.host.Catalog.NoteLacks(ctx, d.Sink, d.part, turn.Session, d.status().Proof.Lacks) // The next flush tries again.
	}
}
