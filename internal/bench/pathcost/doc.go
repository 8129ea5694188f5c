// Package pathcost holds the benchmarks of the paths that the workloads do not stress: large requests,
// large accounts and an operator's bulk work, on real node processes. docs/path-costs.md has the figures.
package pathcost
