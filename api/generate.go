// Package api holds the ledger's protobuf definitions. Run `go generate ./api` after changing them.
package api

//go:generate go tool -modfile=../tools/go.mod buf generate
