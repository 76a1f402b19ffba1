// Package api implements `trestle api`, which tells anyone where a transfer is and why. It holds no key, and no transfer
// depends on it.
//
// A replica indexes both ledgers (follow.go) and counts the signatures on the signers' feeds (signers.go). Every answer comes
// from the index at once, and is true of the blocks that it names (answer.go). The nodes are asked only about what leaves no
// log (unlogged.go). The OpenAPI file is generated from routes.go and types.go, and docs/api.md is the manual.
package api
