package bridgetest

import (
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
)

// Matches reports whether a log has one of the query's addresses, and its topics. It is for any ledger in memory.
func Matches(query ethereum.FilterQuery, log types.Log) bool {
	for i, topics := range query.Topics {
		if len(topics) > 0 && (i >= len(log.Topics) || !slices.Contains(topics, log.Topics[i])) {
			return false
		}
	}
	return len(query.Addresses) == 0 || slices.Contains(query.Addresses, log.Address)
}
