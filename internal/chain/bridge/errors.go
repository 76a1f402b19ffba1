package bridge

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
)

// Revert is a contract's typed error.
type Revert struct {
	Name   string
	Values []any
}

func (r Revert) Error() string { return fmt.Sprintf("%s(%s)", r.Name, describe(r.Values)) }

// Explain adds a Revert to a reverted call's error, if the contracts have such an error.
func Explain(err error) error {
	withData, ok := errors.AsType[rpc.DataError](err)
	if !ok {
		return err
	}
	text, _ := withData.ErrorData().(string)
	data, _ := hexutil.Decode(text)
	if revert, known := ParseRevert(data); known {
		return fmt.Errorf("%w: %w", err, revert)
	}
	return err
}

// ParseRevert decodes the data with which a contract reverted.
func ParseRevert(data []byte) (_ Revert, known bool) {
	if len(data) < 4 {
		return Revert{}, false
	}
	for _, contract := range []*bind.MetaData{
		&bindings.VaultMetaData, &bindings.MinterMetaData, &bindings.GovernanceMetaData, &bindings.ReferencesMetaData,
		&bindings.InboxMetaData, &bindings.EscrowMetaData, &bindings.SlotMetaData, &bindings.ExecutorMetaData, &bindings.SponsorMetaData,
		&bindings.BackedTokenMetaData, &bindings.FiatMintMetaData, &bindings.LegacyEscrowMetaData, &bindings.DollarTokenMetaData,
		&bindings.RowsMetaData, &bindings.ForwarderMetaData,
	} {
		definition, _ := contract.ParseABI()
		if found, err := definition.ErrorByID([4]byte(data)); err == nil {
			values, _ := found.Inputs.Unpack(data[4:])
			return Revert{found.Name, values}, true
		}
	}
	return Revert{}, false
}

func describe(values []any) string {
	texts := make([]string, len(values))
	for i, value := range values {
		if hash, ok := value.([32]byte); ok {
			value = common.Hash(hash)
		}
		texts[i] = fmt.Sprint(value)
	}
	return strings.Join(texts, ", ")
}
