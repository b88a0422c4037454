package catalog

// Standing is a subscription with the positions that belong to it.
type Standing struct {
	Subscription *Subscription
	Progress     Progress
}

// Standing returns sub as it now stands, which may be after a seek or a change.
func (c *cache) Standing(sub *Subscription) Standing {
	if latest, exists := c.Latest(sub); exists {
		return latest
	}
	return Standing{sub, startOf(sub)}
}

// Latest is Standing, but reports false if sub has been deleted.
func (c *cache) Latest(sub *Subscription) (_ Standing, exists bool) {
	e := c.entry(sub.Name)
	return Standing{e.sub, e.progress}, e.sub != nil && e.sub.ID == sub.ID
}
