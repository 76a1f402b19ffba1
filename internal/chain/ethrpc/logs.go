package ethrpc

import (
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
)

// LogList is logs as nodes send them. Unlike go-ethereum's own type, it takes a blockTimestamp that is a JSON number.
type LogList []types.Log

// UnmarshalJSON implements json.Unmarshaler.
func (l *LogList) UnmarshalJSON(text []byte) error {
	var wire []struct {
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
	if err := json.Unmarshal(text, &wire); err != nil {
		return err
	}
	*l = make(LogList, len(wire))
	for i, w := range wire {
		if w.Address == nil || w.Topics == nil || w.Data == nil || w.Tx == nil {
			return errors.New("the node sent a log without its address, topics, data or transaction")
		}
		(*l)[i] = types.Log{
			Address: *w.Address, Topics: w.Topics, Data: *w.Data, BlockNumber: uint64(w.Block), BlockHash: w.BlockHash,
			TxHash: *w.Tx, TxIndex: uint(w.TxIndex), Index: uint(w.Index), Removed: w.Removed,
		}
		if w.Time != nil {
			(*l)[i].BlockTimestamp = uint64(*w.Time)
		}
	}
	return nil
}
