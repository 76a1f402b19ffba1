package chain

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// go-ethereum's freezer, which cannot be turned off, deletes the orphans that are 90,000 blocks old and those that build on
// them. It leaves their states. So each orphan is copied to a key of our own, and put back once the freezer has passed.
const (
	orphanPrefix    = "trestle-orphan"
	restoreInterval = time.Second
	// restoreAhead is how far above the freezer to look for orphans that it deleted with their parents.
	restoreAhead = 1024
)

type orphan struct {
	Block    *types.Block
	Receipts rlp.RawValue
}

func orphanKey(number uint64, hash common.Hash) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(orphanPrefix), number), hash[:]...)
}

// KeepOrphans saves blocks that are about to be orphaned from the freezer.
func (c *Chain) KeepOrphans(blocks []*types.Block) error {
	for _, block := range blocks {
		data, err := rlp.EncodeToBytes(orphan{block, c.Receipts(block.Hash())})
		if err == nil {
			err = c.DB().Put(orphanKey(block.NumberU64(), block.Hash()), data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// guardOrphans runs until ctx ends. The freezer raises its count before it deletes, so a pass is known to be over only
// once the count has risen again.
func (c *Chain) guardOrphans(ctx context.Context) {
	tick := time.NewTicker(restoreInterval)
	defer tick.Stop()
	for done, passing := uint64(0), uint64(0); ; {
		frozen, err := c.eth.ChainDb().Ancients()
		if err == nil && frozen > 0 {
			err = c.restoreOrphans(done, frozen+restoreAhead)
		}
		if err != nil {
			slog.Error("old orphans cannot be read", "error", err)
		} else if frozen > passing {
			done, passing = passing, frozen
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

func (c *Chain) restoreOrphans(from, to uint64) error {
	db := c.eth.ChainDb()
	rows := db.NewIterator([]byte(orphanPrefix), binary.BigEndian.AppendUint64(nil, from))
	defer rows.Release()
	for rows.Next() {
		key := rows.Key()[len(orphanPrefix):]
		number, hash := binary.BigEndian.Uint64(key), common.BytesToHash(key[8:])
		if number >= to {
			break
		}
		if rawdb.HasHeader(db, hash, number) {
			continue
		}
		var o orphan
		if err := rlp.DecodeBytes(rows.Value(), &o); err != nil {
			return err
		}
		rawdb.WriteRawReceipts(db, hash, number, o.Receipts)
		rawdb.WriteBlock(db, o.Block) // the header goes last
	}
	return rows.Error()
}
