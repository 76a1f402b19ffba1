// Package protocol defines the bytes that Trestle's parts must agree on: entries and their running hash,
// checkpoints and their EIP-712 digest, the signers' public replies, and the deployment file.
//
// The package does no I/O. The contracts implement the same encodings, and tests check that the two agree.
package protocol
