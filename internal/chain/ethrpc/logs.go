package ethrpc

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A log's Index has its transaction's place in the block above the node's logIndex.
const (
	logIndexBits = 24
	// IndexBits is the most bits that a log's Index has.
	IndexBits = logIndexBits + 20
)

// LogList is logs as nodes send them. Unlike go-ethereum's own type, it takes a blockTimestamp that is a JSON number.
//
// Some nodes start logIndex again in each transaction. So Index is not that, but a number which orders a block's logs on
// any node, and has no gaps within a transaction.
type LogList []types.Log

type wireLog struct {
	Address   *common.Address      `json:"address"`
	Topics    []common.Hash        `json:"topics"`
	Data      *hexutil.Bytes       `json:"data"`
	Block     hexutil.Uint64       `json:"blockNumber"`
	BlockHash common.Hash          `json:"blockHash"`
	Time      *math.HexOrDecimal64 `json:"blockTimestamp"`
	Tx        *common.Hash         `json:"transactionHash"`
	TxIndex   hexutil.Uint         `json:"transactionIndex"`
	Index     hexutil.Uint         `json:"logIndex"`
	Removed   bool                 `json:"removed"`
}

// UnmarshalJSONFrom decodes one log at a time, so that a long list of things that are no logs takes no memory.
func (l *LogList) UnmarshalJSONFrom(list *jsontext.Decoder) error {
	*l = LogList{}
	if opening, err := list.ReadToken(); err != nil || opening.Kind() == jsontext.KindNull {
		return err
	} else if opening.Kind() != jsontext.KindBeginArray {
		return errors.New("the node sent logs that are no list")
	}
	for list.PeekKind() != jsontext.KindEndArray {
		var w wireLog
		if err := json.UnmarshalDecode(list, &w); err != nil {
			return err
		}
		if w.Address == nil || w.Topics == nil || w.Data == nil || w.Tx == nil {
			return errors.New("the node sent a log without its address, topics, data or transaction")
		}
		if w.Index>>logIndexBits != 0 || w.TxIndex>>(IndexBits-logIndexBits) != 0 {
			return errors.New("the node sent a log at a place that no block has")
		}
		log := types.Log{
			Address: *w.Address, Topics: w.Topics, Data: *w.Data, BlockNumber: uint64(w.Block), BlockHash: w.BlockHash,
			TxHash: *w.Tx, TxIndex: uint(w.TxIndex), Index: uint(w.TxIndex)<<logIndexBits | uint(w.Index), Removed: w.Removed,
		}
		if w.Time != nil {
			log.BlockTimestamp = uint64(*w.Time)
		}
		*l = append(*l, log)
	}
	_, err := list.ReadToken()
	return err
}
