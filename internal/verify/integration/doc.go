// Package integration contains, in its subdirectories, the tests of the SDK's packages that need the server's code.
// Next to those packages, they would add the server's dependencies to the module graph of every game.
package integration
