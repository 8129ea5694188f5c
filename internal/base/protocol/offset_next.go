//go:build nextversion

package protocol

const versionOffset = 1
