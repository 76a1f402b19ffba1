package client

import (
	"crypto/ecdsa"

	"trestle.example/trestle/internal/engine/reading"
)

// The defaults of a NodeConfig.
const (
	DefaultMaxFeeGwei = reading.DefaultMaxFeeGwei
	DefaultMaxHeadAge = reading.DefaultMaxHeadAge
)

// LoadFile reads a client's file, and the network or deployment file that it names.
func LoadFile(path string) (File, error) { return reading.LoadFile(path) }

// NewKey wraps a key that the process holds.
func NewKey(private *ecdsa.PrivateKey) Key { return reading.NewKey(private) }

// PKCS11 names a key in a hardware module.
type PKCS11 = reading.PKCS11

// KMS names a key in a cloud's key management service.
type KMS = reading.KMS
