package tables

import (
	"sync/atomic"
	"testing"
	"time"
)

// The first owner acknowledges the DDL, so the second is never told of it, and must clear all the same.
func TestAWebhooksReloadOutlastsATakeover(t *testing.T) {
	t.Parallel()
	f, h := startFront(t), newTableHook(t)
	r := &trial{refillCase: refillCase{topics{front: f}, f.createDatabase(t, "shop")}}
	var slow atomic.Bool
	h.screen = func(*hookRequest) {
		if slow.Load() {
			time.Sleep(50 * time.Millisecond)
		}
	}
	r.watermark = h.watermark
	r.rows = func() []string {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.lines("")
	}
	r.run(`CREATE TABLE a (id INT PRIMARY KEY, price DECIMAL(10,2), note TEXT); SET cte_max_recursion_depth = 9999;
		INSERT a WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 4000) SELECT i, 1, repeat('x', 2000) FROM r`)
	r.ask("create", "--table shop.a --sink '"+h.url+"&batch-rows=10'")
	r.judge("the snapshot")
	r.deleteUnfed("a", 4000)
	slow.Store(true)
	r.run("ALTER TABLE a MODIFY price DECIMAL(12,3)")
	ts := r.landed()
	await(t, "the DDL is acknowledged", func() bool { return r.describe().CheckpointTs >= ts })
	r.pause()
	slow.Store(false)
	r.ask("resume", "")
	r.judge("the reload")
	for _, wrong := range r.wrong {
		t.Error(wrong)
	}
}
