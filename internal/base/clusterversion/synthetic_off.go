//go:build !nextversion

package clusterversion

const syntheticCount = 0
