package slots

// HomeOf lets tests choose a node by its home.
var HomeOf = homeOf
