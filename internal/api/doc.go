// Package api is `trestle api`: it tells anyone where a transfer is, and why. It holds no key, and no transfer needs it.
//
// A replica follows both ledgers into an index (follow.go) and reads the signers' feeds (signers.go). It answers from
// those, and says that something does not exist only once the nodes have confirmed that the index is current (absence.go).
// routes.go and types.go are the source of the OpenAPI file. docs/api.md is the manual.
package api
