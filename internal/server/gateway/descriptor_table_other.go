//go:build !linux

package gateway

// growDescriptorTable does nothing: only Linux stalls when that table grows.
func growDescriptorTable() {}
