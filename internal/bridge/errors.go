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

// Explain adds the name and values of the contract's error to a reverted call's error.
func Explain(err error) error {
	withData, ok := errors.AsType[rpc.DataError](err)
	if !ok {
		return err
	}
	text, _ := withData.ErrorData().(string)
	data, decodeErr := hexutil.Decode(text)
	if decodeErr != nil || len(data) < 4 {
		return err
	}
	for _, contract := range []*bind.MetaData{
		&bindings.VaultMetaData, &bindings.MinterMetaData, &bindings.GovernanceMetaData, &bindings.ReferencesMetaData,
		&bindings.BackedTokenMetaData, &bindings.DollarTokenMetaData,
	} {
		definition, _ := contract.ParseABI()
		if known, lookupErr := definition.ErrorByID([4]byte(data)); lookupErr == nil {
			values, _ := known.Inputs.Unpack(data[4:])
			return fmt.Errorf("%w: %s(%s)", err, known.Name, describe(values))
		}
	}
	return err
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
