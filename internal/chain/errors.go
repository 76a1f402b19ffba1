package chain

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
)

// A node's refusals arrive as text, which differs between clients. Only this file reads it.

// IsUnderpriced reports that a transaction offered too little, alone or to replace another.
func IsUnderpriced(err error) bool {
	return says(err, "underpriced", "fee too low", "less than block base fee")
}

// IsAlreadyKnown reports that the node has that very transaction.
func IsAlreadyKnown(err error) bool {
	return says(err, "already known", "already imported", "known transaction")
}

// IsUnaffordable reports that the account cannot cover the most that a transaction might cost.
func IsUnaffordable(err error) bool { return says(err, "insufficient funds") }

// IsRevert reports that a call ran and failed.
func IsRevert(err error) bool { return says(err, "revert", "out of gas") }

// isVerdict tells an answer that any other node would repeat from one node's trouble.
func isVerdict(err error) bool {
	return IsRevert(err) || IsUnderpriced(err) || IsAlreadyKnown(err) || IsUnaffordable(err) || isNonceUsed(err)
}

func isNonceUsed(err error) bool { return says(err, "nonce too low") }

// errDropped is a connection that closed before the reply.
var errDropped = errors.New("the reply was cut off")

// isPassing reports trouble of the kind that providers have for a moment. A node that is down is not that,
// and nor is a limit on a range of logs, which Pages deals with.
func isPassing(err error) bool {
	const internalError = -32603
	if err == nil || isVerdict(err) {
		return false
	}
	if refusal, ok := errors.AsType[rpc.HTTPError](err); ok {
		return refusal.StatusCode == http.StatusTooManyRequests || refusal.StatusCode >= http.StatusInternalServerError
	}
	if refusal, ok := errors.AsType[rpc.Error](err); ok {
		return refusal.ErrorCode() == internalError || refusal.ErrorCode() == http.StatusTooManyRequests ||
			says(err, "rate limit", "rate exceeded", "request limit", "too many requests")
	}
	return errors.Is(err, errDropped)
}

func says(err error, phrases ...string) bool {
	if err == nil {
		return false
	}
	text := strings.ToLower(err.Error())
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(text, phrase) })
}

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
		&bindings.VaultMetaData, &bindings.MinterMetaData, &bindings.BackedTokenMetaData, &bindings.DollarTokenMetaData,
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
