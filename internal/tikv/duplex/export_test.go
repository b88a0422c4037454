package duplex

// RestingPacer is for the tests against the C core.
var RestingPacer = restingPacer
