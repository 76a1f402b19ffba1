package version1

import "github.com/ethereum/go-ethereum/crypto"

// MinterSetTopic is the event by which version 1's token logs that the right to mint has passed to its second topic.
var MinterSetTopic = crypto.Keccak256Hash([]byte("MinterSet(address)"))
