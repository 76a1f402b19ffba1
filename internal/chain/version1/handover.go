package version1

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var handoverType = crypto.Keccak256([]byte("Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)"))

// PackClose returns the timelocked call by which an old end refuses new transfers for good. Its successor is the heir's custodian.
func PackClose(successor common.Address) []byte { return pack("close", successor) }

// PackHandOver returns the call by which the admin retires a closed end. If that leaves some dollars behind, any account repeats it
// with no endorsements.
func PackHandOver(endorsements []byte) []byte { return pack("handOver", endorsements) }

// HandoverDigest is what a quorum signs to attest that both old ends are closed and drained.
func (s Status) HandoverDigest(heir protocol.End) common.Hash {
	word := func(n uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(n)).Bytes() }
	hashOf := func(lanes [protocol.Lanes]bindings.Tally) []byte {
		return crypto.Keccak256(lanes[0].Hash[:], lanes[1].Hash[:], lanes[2].Hash[:])
	}
	successor := common.LeftPadBytes(s.Successor[:], common.HashLength)
	return heir.TypedDigest(heir.Version1, crypto.Keccak256Hash(handoverType, word(s.Epoch), word(s.Closings), successor, hashOf(s.Outbox), hashOf(s.Cursors)))
}

// ChangedAt returns the last block that changed anything in HandoverDigest. It needs no old state, which a node may lack at a
// finality tag. The end must have been closed by head, the block of the status.
func (s Status) ChangedAt(ctx context.Context, heir bridge.Bridge, head uint64) (uint64, error) {
	block, err := lastLogged(ctx, heir, head, closedTopic, s.Closings)
	for lane := range protocol.Lanes {
		block = max(block, s.Outbox[lane].BlockNumber, s.Cursors[lane].BlockNumber)
	}
	return max(block, s.RepairedAt), err
}

// RetiredAt returns the block in which an old end that is retired at head began its handover.
func RetiredAt(ctx context.Context, heir bridge.Bridge, head uint64) (uint64, error) {
	return lastLogged(ctx, heir, head, HandedOverTopic, 1)
}

// lastLogged returns the newest block with an event that the old end has logged count times.
//
// SECURITY: a node can leave a log out, so it must show them all.
func lastLogged(ctx context.Context, heir bridge.Bridge, head uint64, topic common.Hash, count uint64) (block uint64, _ error) {
	query := ethereum.FilterQuery{Addresses: []common.Address{heir.Version1}, Topics: [][]common.Hash{{topic}}}
	var seen uint64
	for page, err := range ethrpc.PagesBackward(ctx, heir.RPC, query, heir.Version1At, head) {
		if err != nil {
			return 0, err
		}
		for _, log := range page.Logs {
			block, seen = max(block, log.BlockNumber), seen+1
		}
		if seen >= count {
			return block, nil
		}
	}
	return 0, fmt.Errorf("%w: they show %d of the old end's %d closings or handovers", bridge.ErrBadLogs, seen, count)
}
