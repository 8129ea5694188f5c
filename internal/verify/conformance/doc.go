// Package conformance runs one suite against each SDK, through a driver process in its language. The suite checks the
// rules of docs/sdk.md against local clusters with dropped replies, killed nodes and lost leases, and against scripted nodes,
// which show what an SDK sends.
//
// It always tests the Go SDK. MERIDIAN_SDK_BUILD names the output directory of .ci/test-sdks, and adds the SDKs that are built there.
package conformance
