// Package workloads embeds the named benchmark workloads. docs/workloads.md describes their format.
package workloads

import "embed"

// Files holds NAME.yaml for each named workload.
//
//go:embed *.yaml
var Files embed.FS
