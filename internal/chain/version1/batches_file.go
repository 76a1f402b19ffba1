package version1

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// storedBatches is written in RLP after a CRC-32, because the running hash covers only the references.
type storedBatches struct {
	Hash    common.Hash
	Batches []oldBatch
}

var errDamagedBatches = errors.New("the stored batches are damaged")

// MarshalBinary implements encoding.BinaryMarshaler.
func (b *Batches) MarshalBinary() ([]byte, error) {
	body, err := rlp.EncodeToBytes(&storedBatches{b.hash, b.batches})
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. After an error, Read fetches whatever is missing.
func (b *Batches) UnmarshalBinary(data []byte) error {
	var stored storedBatches
	if len(data) < crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) || rlp.DecodeBytes(data[crc32.Size:], &stored) != nil {
		return errDamagedBatches
	}
	*b = Batches{hash: stored.Hash}
	for _, batch := range stored.Batches {
		if !b.add(batch) {
			return errDamagedBatches
		}
	}
	return nil
}
