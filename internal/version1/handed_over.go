package version1

import "github.com/ethereum/go-ethereum/crypto"

// HandedOverTopic is that of the event with which an end retires. It logs nothing about transfers or debts after that.
var HandedOverTopic = crypto.Keccak256Hash([]byte("HandedOver(address)"))
