package bridge

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// ParcelLogs reads the Forwarder's Held, Forwarded and Returned events of some blocks. After an error, ask for fewer blocks.
//
// Anyone can give one block more of them than a node will send. Of such a block it returns only the Held events, which have a
// chunk to page by, and isWhole is false. The caller must then ask the Forwarder what waits of each parcel that it knows.
func (b Bridge) ParcelLogs(ctx context.Context, from, to uint64) (_ []types.Log, isWhole bool, _ error) {
	read := func(ctx context.Context, emitters []common.Address, topics ...[]common.Hash) ([]types.Log, error) {
		return b.RPC.Logs(ctx, ethereum.FilterQuery{
			FromBlock: new(big.Int).SetUint64(from), ToBlock: new(big.Int).SetUint64(to), Addresses: emitters, Topics: topics,
		})
	}
	failure := func(err error) error {
		return fmt.Errorf("read the Forwarder's logs of blocks %d to %d: %w", from, to, err)
	}
	forwarder := []common.Address{b.Forwarder}
	logs, err := read(ctx, forwarder, []common.Hash{HeldTopic, ForwardedTopic, ReturnedTopic})
	if err == nil {
		return logs, true, nil
	} else if from != to {
		return nil, false, failure(err)
	}

	deliveries, err := read(ctx, b.Sources(), []common.Hash{DeliveredTopic})
	if err != nil {
		return nil, false, failure(err)
	}
	type chunk struct{ lane, number common.Hash }
	var chunks []chunk
	for _, log := range deliveries {
		if len(log.Topics) < 3 {
			return nil, false, failure(impossible("Delivered"))
		} else if c := (chunk{log.Topics[1], log.Topics[2]}); !slices.Contains(chunks, c) {
			chunks = append(chunks, c)
		}
	}
	held, err := ethrpc.Each(ctx, b.RPC, len(chunks), func(ctx context.Context, i int) ([]types.Log, error) {
		return read(ctx, forwarder, []common.Hash{HeldTopic}, []common.Hash{chunks[i].lane}, []common.Hash{chunks[i].number})
	})
	if err != nil {
		return nil, false, failure(err)
	}
	return slices.Concat(held...), false, nil
}
