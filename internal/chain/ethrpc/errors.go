package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
)

// Nodes report errors as text that differs between client implementations. Only this file interprets that text. No list of
// words is complete, so a caller must also get on after a refusal that IsUnexplained.

var lowPrice = regexp.MustCompile(`(?i)underpriced|(gas ?price|fee|\btip)( cap| per gas)?( is)? ?(too ?low|below|less than|lower than)|less than block base fee`)

// IsUnderpriced reports whether a transaction's fee was too low to enter the mempool or to replace another.
func IsUnderpriced(err error) bool {
	return IsReplacementUnderpriced(err) || err != nil && lowPrice.MatchString(err.Error())
}

// IsReplacementUnderpriced reports that the mempool has another transaction with that nonce, which was not outbid.
func IsReplacementUnderpriced(err error) bool {
	return mentions(err, "could not replace existing", "replacementnotallowed") || mentions(err, "replacement") && mentions(err, "underpriced", "fee too low")
}

// IsAlreadyKnown reports whether the node already has the same transaction in its mempool.
func IsAlreadyKnown(err error) bool {
	return mentions(err, "already known", "already imported", "known transaction", "alreadyknown", "with same hash")
}

// IsUnaffordable reports whether the sender's balance is below the transaction's maximum cost.
func IsUnaffordable(err error) bool {
	return mentions(err, "insufficient funds", "insufficientfunds", "exceeds account balance")
}

// IsGasTooLow reports that a transaction's gas limit does not cover its data. On Arbitrum that includes the parent chain's fee.
func IsGasTooLow(err error) bool {
	return mentions(err, "intrinsic gas too low", "intrinsic gas exceeds", "intrinsicgas", "floor data gas")
}

// IsGasTooHigh reports that a transaction has more gas or more bytes than the chain, the node or its proxy allows.
func IsGasTooHigh(err error) bool {
	return hasStatus(err, http.StatusRequestEntityTooLarge) || mentions(err, "gas limit too high", "gas limit is too high",
		"exceeds block gas limit", "exceeds max transaction gas limit", "gas limit exceeded", "gaslimitexceeded", "gas limit cap exceeded",
		"gaslimitcapexceeded", "gas limit reached", "gas limit is greater", "intrinsic gas too high", "oversized data")
}

var bareRevert = regexp.MustCompile(`(?i)execution reverted(: revert)?$`)

// IsOutOfGas reports that a call may have failed for lack of gas. A revert without any reason counts, because that is
// how a contract passes on the failure of another that ran out.
func IsOutOfGas(err error) bool {
	if withData, ok := errors.AsType[rpc.DataError](err); ok && withData.ErrorData() != nil && withData.ErrorData() != "0x" {
		return false
	}
	return mentions(err, "out of gas", "gas required exceeds") || (err != nil && bareRevert.MatchString(err.Error()))
}

// IsOverFeeCap reports that a transaction's gas times its max fee per gas is more than the node allows.
func IsOverFeeCap(err error) bool {
	return mentions(err, "exceeds the configured cap", "fee cap exceeded")
}

var statedFeeCap = regexp.MustCompile(`configured cap \(([0-9.]{1,40}) (ether|wei)\)`)

// StatedFeeCap returns the limit in wei that a fee cap error states, or nil if the error states none.
func StatedFeeCap(err error) *big.Int {
	match := statedFeeCap.FindStringSubmatch(err.Error())
	if match == nil {
		return nil
	}
	limit, ok := new(big.Rat).SetString(match[1])
	if !ok || limit.Sign() == 0 {
		return nil
	}
	if match[2] == "ether" {
		limit.Mul(limit, big.NewRat(params.Ether, 1))
	}
	return new(big.Int).Div(limit.Num(), limit.Denom())
}

// IsRefusal reports whether a node received a transaction and rejected it for a reason that different fees might fix. A
// lost connection, a rate limit and a used nonce do not count.
func IsRefusal(err error) bool {
	_, byRPC := errors.AsType[rpc.Error](err)
	_, byHTTP := errors.AsType[rpc.HTTPError](err)
	return (byRPC || byHTTP) && !IsTransient(err) && !isNonceUsed(err)
}

// isRefusedByPool is IsRefusal, but not for a node that says it does not serve the method. That says nothing of its mempool.
func isRefusedByPool(err error) bool {
	return IsRefusal(err) && !mentions(err, "method eth_sendrawtransaction does not exist", "method not found")
}

// IsUnexplained reports that a node refused a transaction in words that name no known cause.
func IsUnexplained(err error) bool {
	_, byRPC := errors.AsType[rpc.Error](err)
	return byRPC && isRefusedByPool(err) && !isOverLimit(err) && !IsAlreadyKnown(err)
}

// isOverLimit reports whether a node refused a transaction for its fees or its gas.
func isOverLimit(err error) bool {
	return IsUnderpriced(err) || IsUnaffordable(err) || IsGasTooLow(err) || IsGasTooHigh(err) || IsOverFeeCap(err)
}

// kindOfRefusal is equal for two answers to a transaction that teach its sender the same.
func kindOfRefusal(err error) string {
	if err == nil {
		return "none"
	}
	return fmt.Sprint(isNonceUsed(err), IsUnderpriced(err), IsUnaffordable(err), IsGasTooLow(err), IsGasTooHigh(err), IsOverFeeCap(err), StatedFeeCap(err))
}

// IsTooLarge reports that a reply was more than the node will send, or than this client will take.
func IsTooLarge(err error) bool {
	return mentions(err, "too large", "too big", "read limit exceeded", "response size")
}

// IsTooManyLogs reports that a node has more logs for a query than it will send.
func IsTooManyLogs(err error) bool {
	return IsTooLarge(err) || mentions(err, "returned more than", "too many logs", "too many results", "max results", "logs matched by query exceeds")
}

// ErrNoLog means that a node's logs lack something that the contracts' state shows.
var ErrNoLog = errors.New("the node lacks the log; ask again, or use a node that keeps old logs")

// IsPruned reports that a node says it no longer has the history that was asked for.
func IsPruned(err error) bool {
	const historyExpired = 4444 // EIP-4444
	return hasCode(err, historyExpired) || mentions(err, "pruned")
}

// IsRevert reports that a call ran and failed.
func IsRevert(err error) bool {
	return hasCode(err, revertCode) || mentions(err, "revert", "out of gas")
}

// revertCode is the specification's code for a revert, whose data is then what the contract returned.
const revertCode = 3

// restatedError is a node's refusal.
type restatedError struct {
	code int
	text string
	data any
}

func (e restatedError) Error() string  { return e.text }
func (e restatedError) ErrorCode() int { return e.code }
func (e restatedError) ErrorData() any { return e.data }

var revertInData = regexp.MustCompile(`(?is)^revert(?:ed)?:? ?(?:(0x[0-9a-f]*)|(.*))$`)

// inStandardForm restates older Nethermind's "VM execution error", whose data has the cause.
func inStandardForm(err error) error {
	reply, ok := errors.AsType[interface {
		rpc.Error
		rpc.DataError
	}](err)
	if !ok || !mentions(err, "vm execution error") {
		return err
	}
	cause, _ := reply.ErrorData().(string)
	match := revertInData.FindStringSubmatch(cause)
	if match == nil {
		return restatedError{reply.ErrorCode(), strings.TrimSpace(err.Error() + " " + cause), nil}
	}
	return restatedError{revertCode, strings.TrimSuffix("execution reverted: "+match[2], ": "), cmp.Or(match[1], "0x")}
}

// revertData returns what a revert says of its reason.
func revertData(err error) string {
	if withData, ok := errors.AsType[rpc.DataError](err); ok {
		return fmt.Sprint(withData.ErrorData(), withData.Error())
	}
	return err.Error()
}

// underflow is the revert data of Solidity's Panic(0x11).
const underflow = "0x4e487b710000000000000000000000000000000000000000000000000000000000000011"

// mayBeTornRead reports whether a call may have run with one block's time and the next block's state, as it can on anvil
// while that block is mined. The time since the caps were last spent is then negative.
func mayBeTornRead(err error) bool {
	withData, ok := errors.AsType[rpc.DataError](err)
	return ok && withData.ErrorData() == underflow
}

// isPermanent reports whether every other node would return the same error, so that a retry is pointless.
func isPermanent(err error) bool {
	return IsRevert(err) || IsUnderpriced(err) || IsAlreadyKnown(err) || IsUnaffordable(err) || isNonceUsed(err)
}

// isAboutTheRequest reports that a refusal is known to be no rate limit, which saves the requests that would show it.
func isAboutTheRequest(err error) bool {
	return isPermanent(err) || isOverLimit(err) || IsTooLarge(err) || IsOutOfGas(err) || mentions(err, "vm execution error",
		"not found", "unknown block", "missing trie node", "historical state", "pruned", "does not exist", "range", "results")
}

// isAnswer reports whether an error is a node's reply, and not a failure to get one.
func isAnswer(err error) bool {
	_, byRPC := errors.AsType[rpc.Error](err)
	_, byHTTP := errors.AsType[rpc.HTTPError](err)
	return byRPC || byHTTP || errors.Is(err, ErrNotFound)
}

func isTimeout(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
}

// isNonceUsed reports that a block has a transaction with that nonce, which may be the same one.
func isNonceUsed(err error) bool { return mentions(err, "nonce too low", "oldnonce") }

// errDropped marks a request whose connection closed before the reply arrived.
var errDropped = errors.New("the reply was cut off")

// IsTransient reports whether an error is worth a retry, as a rate limit or a gateway error is. A node that is down is
// handled by Quorum instead, and a limit on a range of logs by Pages.
func IsTransient(err error) bool {
	const internalError = -32603
	if mayBeTornRead(err) {
		return true
	}
	if err == nil || isPermanent(err) || isOverLimit(err) { // A node's limit is not permanent, but only another node can help.
		return false
	}
	if refusal, ok := errors.AsType[rpc.HTTPError](err); ok {
		return isRateLimit(err) || refusal.StatusCode >= http.StatusInternalServerError
	}
	if refusal, ok := errors.AsType[rpc.Error](err); ok {
		return refusal.ErrorCode() == internalError || isRateLimit(err)
	}
	return errors.Is(err, errDropped) || isRateLimit(err)
}

func isRateLimit(err error) bool {
	_, isBusy := errors.AsType[busyError](err)
	return isBusy || saysRateLimit(err)
}

// saysRateLimit ignores EIP-1474's code -32005, "limit exceeded", which nodes also give for a range of logs and for a gas limit.
func saysRateLimit(err error) bool {
	return hasStatus(err, http.StatusTooManyRequests) || hasCode(err, http.StatusTooManyRequests) ||
		isAnswer(err) && mentions(err, "rate limit", "rate-limit", "rate exceeded", "request limit", "too many requests", "per second")
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[rpc.HTTPError](err)
	return ok && refusal.StatusCode == status
}

func hasCode(err error, code int) bool {
	refusal, ok := errors.AsType[rpc.Error](err)
	return ok && refusal.ErrorCode() == code
}

func mentions(err error, phrases ...string) bool {
	if err == nil {
		return false
	}
	text := strings.ToLower(err.Error())
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(text, phrase) })
}
