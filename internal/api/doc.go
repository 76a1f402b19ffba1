// Package api implements `trestle api`, which tells anyone where a transfer is and why. It holds no key, and no transfer
// depends on it.
//
// A replica indexes both ledgers (follow.go) and reads the signers' feeds (signers.go). It answers "not found" only after the
// nodes have confirmed that its index is current (notfound.go). The OpenAPI file is generated from routes.go and types.go.
// docs/api.md is the manual.
package api
