//go:build nextversion

package clusterversion

const syntheticCount = 1
