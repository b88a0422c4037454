package feed

// allNodes returns the nodes in the order in which their mutexes are taken.
func (f *Feed) allNodes() []*node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodeList
}

// lockEverything takes every node's mutex and then the feed's, for the rare work that spans nodes.
func (f *Feed) lockEverything() (unlock func()) {
	for {
		nodes := f.allNodes()
		for _, n := range nodes {
			n.mu.Lock()
		}
		f.mu.Lock()
		unlock = func() {
			f.mu.Unlock()
			for _, n := range nodes {
				n.mu.Unlock()
			}
		}
		for _, n := range nodes {
			n.publishLocked()
		}
		if len(nodes) == len(f.nodes) {
			return unlock
		}
		unlock()
	}
}

// lock takes the node's mutex and the feed's.
func (n *node) lock() {
	n.mu.Lock()
	n.lockFeed()
}

// lockFeed adds the feed's mutex to the node's.
func (n *node) lockFeed() {
	n.feed.mu.Lock()
	n.publishLocked()
}

func (n *node) unlock() {
	n.feed.mu.Unlock()
	n.mu.Unlock()
}

// unlockAndYield releases the node's mutex. It first publishes the node's effects if they are overdue or large, or
// if the feed's mutex is free just after a round. Having published, it waits while the log is behind.
func (n *node) unlockAndYield() {
	f, e := n.feed, &n.effects
	switch {
	case n.overdue.Load() || len(e.filled) > 0 || int64(len(e.encoded))+e.memoryBytes >= largeBlockBytes:
		f.mu.Lock()
	case n.clock.unshown && n.clock.shared && n.shards.awaited == 0 && f.mu.TryLock(): // while those shards are in this core's cache
	default:
		n.mu.Unlock()
		return
	}
	n.publishLocked()
	n.mu.Unlock()
	f.awaitLogLocked()
	overLimit := f.memoryBytes > f.memoryLimit
	f.mu.Unlock()
	if overLimit {
		f.shed()
	}
}

// awaitLogLocked waits while the log is behind. The caller holds only the feed's mutex.
func (f *Feed) awaitLogLocked() {
	for f.output.bytes > maxOutputBytes && f.life.Err() == nil {
		f.output.drained.Wait()
	}
}
