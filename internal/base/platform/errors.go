package platform

import "errors"

// ErrCorrupt is wrapped by every error that reports stored data with a wrong checksum or structure.
var ErrCorrupt = errors.New("corrupt data")
