package version1

import (
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

var (
	deliveryTopic   = crypto.Keccak256Hash([]byte("Delivered(uint8,uint64,(uint64,uint128,uint64,bytes32),uint256,bytes)"))
	skipTopic       = crypto.Keccak256Hash([]byte("Skipped(uint8,uint64,uint64,uint8,uint64)"))
	parkingTopic    = crypto.Keccak256Hash([]byte("Parked(uint8,uint64,address,uint64,uint256)"))
	debtPaidTopic   = crypto.Keccak256Hash([]byte("DebtPaid(address,uint256,uint128,uint56,uint64,uint256)"))
	debtVoidedTopic = crypto.Keccak256Hash([]byte("DebtVoided(address,int256,uint128)"))
)

const (
	// An entry is a kind (1), a sender (20), a recipient (20), an amount (6) and a detail (5). A Delivered log has seven
	// words before its entries. Like a Queued log, it begins with the lane's count, and has its running hash in word 3.
	entriesOffset, entryLength = 7 * common.HashLength, 52
	entriesPerChunk            = 64
)

// Ends returns the end that a bridge took over, and then those from which version 1 had itself moved.
func Ends(ctx context.Context, heir bridge.Bridge, at common.Hash) (ends []common.Address, err error) {
	for end := heir.Version1; err == nil && end != (common.Address{}) && !slices.Contains(ends, end); {
		ends = append(ends, end)
		end, err = bridge.View(ctx, heir.RPC, end, at, bridge.Endpoint.PackPredecessor(), bridge.Endpoint.UnpackPredecessor)
	}
	return ends, err
}

// Transfer is an entry of one of version 1's outboxes. A burn's entry has its sender.
type Transfer struct {
	protocol.Entry
	Ref  common.Hash
	Lane int
	// Position is that of its lane after it.
	protocol.Position
	Log *types.Log
}

// TransfersOf decodes a Queued log, and returns nothing for any other.
func TransfersOf(log *types.Log) (transfers []Transfer) {
	if len(log.Topics) < 2 || log.Topics[0] != QueuedTopic {
		return nil
	}
	at, lane := positionBefore(log), int(log.Topics[1].Big().Uint64()%protocol.Lanes)
	for _, record := range RecordsOf(log.Data) {
		at = positionAfter(at, record[:entryLength])
		transfers = append(transfers, Transfer{entryOf(record), common.Hash(record[entryLength:]), lane, at, log})
	}
	return transfers
}

func entryOf(packed []byte) protocol.Entry {
	return protocol.Entry{
		Kind: protocol.Kind(packed[0]), Sender: common.Address(packed[1:]), Recipient: common.Address(packed[21:]),
		Amount: protocol.Amount(uint64(packed[41])<<40 | protocol.Uint40(packed[42:])), Detail: protocol.Uint40(packed[47:]),
	}
}

func positionBefore(log *types.Log) protocol.Position {
	return protocol.Position{Count: wordAt(log.Data, 0).Big().Uint64(), Hash: wordAt(log.Data, 3)}
}

func positionAfter(before protocol.Position, entry []byte) protocol.Position {
	return protocol.Position{Count: before.Count + 1, Hash: crypto.Keccak256Hash(before.Hash[:], entry)}
}

// Chunk is the topic that the transfer's events share with those of its neighbours.
func (t Transfer) Chunk() uint64 { return (t.Count - 1) / entriesPerChunk }

// OutcomeFilter selects what the destination's end logged about the transfer's chunk.
func (t Transfer) OutcomeFilter(end common.Address) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{end}, Topics: [][]common.Hash{
		{deliveryTopic, skipTopic, parkingTopic}, {t.Log.Topics[1]}, {common.BigToHash(new(big.Int).SetUint64(t.Chunk()))},
	}}
}

// Ending is what an inbox did with a transfer.
type Ending struct {
	Outcome protocol.Outcome
	Refund  uint64 // its number, if the transfer was skipped
	Log     *types.Log
}

// EndingIn finds the transfer in the logs of OutcomeFilter. One that a repair voided is not found.
//
// SECURITY: a forgery may have taken its number, so the delivery must have the outbox's running hash.
func (t Transfer) EndingIn(logs []types.Log) (_ Ending, found bool) {
	var uncredited Ending
	for i := range logs {
		log := &logs[i]
		switch isOurs := wordAt(log.Data, 0).Big().Uint64() == t.Count; {
		case len(log.Topics) == 0:
		case log.Topics[0] == skipTopic && isOurs:
			uncredited = skipIn(log)
		case log.Topics[0] == parkingTopic && isOurs:
			uncredited = Ending{Outcome: protocol.Parked, Log: log}
		case log.Topics[0] != deliveryTopic || !t.isDeliveredBy(log):
		case wordAt(log.Data, 4).Big().Bit(int((t.Count-1)%entriesPerChunk)) == 0:
			return Ending{Outcome: protocol.Credited, Log: log}, true
		default:
			return uncredited, uncredited.Log != nil && uncredited.Log.TxHash == log.TxHash
		}
	}
	return Ending{}, false
}

func skipIn(log *types.Log) Ending {
	return Ending{[]protocol.Outcome{protocol.Refused, protocol.Expired}[wordAt(log.Data, 1).Big().Bit(0)], wordAt(log.Data, 2).Big().Uint64(), log}
}

func (t Transfer) isDeliveredBy(log *types.Log) bool {
	at := positionBefore(log)
	for entry := range slices.Chunk(log.Data[min(entriesOffset, len(log.Data)):], entryLength) {
		if at.Count < t.Count {
			at = positionAfter(at, entry)
		}
	}
	return at == t.Position
}

// DebtFilter selects the payments and the strikes of a creditor's debt by some Vaults.
func DebtFilter(vaults []common.Address, creditor common.Address) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: vaults, Topics: [][]common.Hash{{debtPaidTopic, debtVoidedTopic}, {common.BytesToHash(creditor[:])}}}
}

// EndsDebts judges a log of DebtFilter. Version 1 kept one sum for each creditor, so its payouts are paid together, by a
// payment that leaves nothing. After a strike, nothing says which of them stand.
func EndsDebts(log *types.Log) (isPaid, isStruck bool) {
	return slices.Contains(log.Topics, debtPaidTopic) && wordAt(log.Data, 1) == common.Hash{}, slices.Contains(log.Topics, debtVoidedTopic)
}
