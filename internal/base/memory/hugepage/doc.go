// Package hugepage has the kernel back the Go heap with transparent huge pages.
package hugepage
