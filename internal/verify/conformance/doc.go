// Package conformance runs one suite against each SDK, through a driver process in its language. The suite checks the
// rules of docs/sdk.md against local clusters with dropped replies, killed nodes and lost leases, and against scripted nodes,
// which show what an SDK sends.
//
// It always tests the Go SDK. It also tests the C++ SDK of each CMake build directory in MERIDIAN_CPP_BUILDS, a list like PATH.
package conformance
