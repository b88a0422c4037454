package client

const AcksAtOnce = acksAtOnce
