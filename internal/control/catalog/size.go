package catalog

// KeyBytes returns the size of the keys that delimit s.
func (s *Subscription) KeyBytes() int { return s.shape.keyBytes }
