package client

import (
	"crypto/ecdsa"

	"trestle.example/trestle/internal/engine/reading"
)

// Config says where the bridge is. LoadFile fills it in.
type Config = reading.Config

// NodeConfig says how to reach one ledger.
type NodeConfig = reading.NodeConfig

// The defaults of a NodeConfig.
const (
	DefaultMaxFeeGwei = reading.DefaultMaxFeeGwei
	DefaultMaxHeadAge = reading.DefaultMaxHeadAge
)

// Duration is a time.Duration that a file writes as "40s".
type Duration = reading.Duration

// File is a client's TOML file. Its paths are relative to its own folder.
type File = reading.File

// LoadFile reads a client's file, and the deployment file that it names.
func LoadFile(path string) (File, error) { return reading.LoadFile(path) }

// Key signs for one account. Implement it to keep the key in a hardware module.
type Key = reading.Key

// NewKey wraps a key that the process holds.
func NewKey(private *ecdsa.PrivateKey) Key { return reading.NewKey(private) }

// KeyFile is an encrypted keystore, in the Web3 Secret Storage format, or a key in a hardware module or a KMS.
type KeyFile = reading.KeyFile

// PKCS11 names a key in a hardware module.
type PKCS11 = reading.PKCS11

// KMS names a key in a cloud's key management service.
type KMS = reading.KMS
