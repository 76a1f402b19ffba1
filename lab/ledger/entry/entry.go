// Package entry defines the log that a ledger is: every node applies the same entries in the same order.
package entry

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// Entry is one block, a reorg, or, with no blocks, the start or end of a halt, the time of a fork, or a counterfeit.
type Entry struct {
	Seq      uint64         // counts from 1
	Blocks   []*types.Block // oldest first
	Replaced uint64         // how many blocks they orphan
	Dropped  []common.Hash  // orphaned transactions that may never return
	Halted   bool           // whether the ledger is halted from here on
	CatchUp  bool           `rlp:"optional"` // whether the next block is one that was missed, and gets its slot's timestamp
	// Key is the idempotency key of the command that made the entry, if any, and Reply is what the command answered.
	Key   string `rlp:"optional"`
	Reply []byte `rlp:"optional"`

	Gas         []Gas        `rlp:"optional"` // of each block
	ForkTime    uint64       `rlp:"optional"` // the timestamp from which blocks have Amsterdam's rules
	Counterfeit *Counterfeit `rlp:"optional,nil"`
}

// Gas is what a block used. Before Amsterdam all gas is for execution. From then on, its header has the larger of the two.
type Gas struct{ Execution, State uint64 }

// Counterfeit gives a holder tokens that no transaction made, at the start of a block.
type Counterfeit struct {
	Token  common.Address `json:"token"`
	Holder common.Address `json:"holder"`
	// Slots are where the token keeps the holder's balance and its total supply. Each grows by Amount.
	Slots  [2]common.Hash `json:"slots"`
	Amount uint64         `json:"amount"`
	Key    string         `json:"key"` // an idempotency key
	Block  uint64         `json:"-"`   // its number, which the leader sets
}

// Record is an entry as it is stored and streamed. It is decoded only by a node that lacks it.
type Record struct {
	Seq uint64
	// PublishedNs is when this copy's validator learned that the entry was committed and let it out, in
	// Unix time. The leader is the first to learn it, so the least of the validators' figures is the true one.
	PublishedNs uint64
	Data        []byte
}

// Encode returns the entry's bytes.
func (e *Entry) Encode() ([]byte, error) {
	return rlp.EncodeToBytes(e)
}

// Decode returns the entry that the record holds.
func (r Record) Decode() (*Entry, error) {
	var e Entry
	if err := rlp.DecodeBytes(r.Data, &e); err != nil {
		return nil, fmt.Errorf("entry %d is malformed: %w", r.Seq, err)
	}
	if e.Seq != r.Seq {
		return nil, fmt.Errorf("entry %d was sent as entry %d", e.Seq, r.Seq)
	}
	return &e, nil
}

// SeqOf reads the number of an encoded entry, and nothing else.
func SeqOf(data []byte) (uint64, error) {
	fields, _, err := rlp.SplitList(data)
	if err != nil {
		return 0, err
	}
	seq, _, err := rlp.SplitUint64(fields)
	return seq, err
}
