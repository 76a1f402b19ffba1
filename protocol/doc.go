// Package protocol defines the bytes that Trestle's parts must agree on: entries and their running hash,
// checkpoints and their EIP-712 digest, the signers' public replies, and the deployment file.
//
// It does no I/O. Everything here has a twin in contracts/src, and tests hold the two together.
package protocol
