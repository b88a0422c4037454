package catalog

// ID tells this catalog from every other of its store.
func (c *Catalog) ID() uint64 { return c.meta.CatalogId }
