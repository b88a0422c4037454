package proxy

import (
	"testing"
	"time"
)

func TestADragDelaysOnlyItsTrafficUntilItIsHealed(t *testing.T) {
	n, puller, node := NewNetwork(), Endpoint{Kind: Puller}, Endpoint{Kind: Node}
	defer n.Close()
	heal := n.Slow(func(from, _ Endpoint) bool { return from == puller }, Drag{BytesPerS: 1000, Loss: 1})
	began := time.Now()
	if n.drag(t.Context(), puller, node, 100); time.Since(began) < 300*time.Millisecond {
		t.Errorf("100 bytes and a lost packet took only %v", time.Since(began))
	}
	// Either of these would take days.
	n.drag(t.Context(), node, puller, 1<<30)
	time.AfterFunc(10*time.Millisecond, heal)
	n.drag(t.Context(), puller, node, 1<<30)
}
