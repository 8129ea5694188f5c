package bench

import "context"

// verify leaves the report unverified.
func (r *run) verify(context.Context, *Report) error { return nil }
