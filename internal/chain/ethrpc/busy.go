package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

// Providers word a rate limit as they like. So it is known by what it does: the node also refuses a request that no node could object to.

// commandPatience outlasts a limit on requests a minute.
const commandPatience = 75 * time.Second

type patienceKey struct{}

// Patient returns a context whose requests wait over a minute for a rate limit to pass. It is for a command, which has no next step.
func Patient(ctx context.Context) context.Context { return context.WithValue(ctx, patienceKey{}, true) }

func isPatient(ctx context.Context) bool { return ctx.Value(patienceKey{}) != nil }

// busyFor notes a rate limit, and returns for how long the node has given nothing else. All of a command's requests share that wait.
func (n *Node) busyFor() time.Duration {
	if since := n.busySince.Load(); since != nil {
		return time.Since(*since)
	}
	n.busySince.Store(new(time.Now()))
	return 0
}

// busyError is a refusal that has nothing to do with its request.
type busyError struct{ error }

func (e busyError) Unwrap() error { return e.error }

func isTrivial(method string, args []any) bool {
	return method == "eth_chainId" || method == "eth_blockNumber" || method == "eth_getBlockByNumber" && slices.Contains(args, any("latest"))
}

var figures = regexp.MustCompile(`\S*\d\S*`)

// wordingOf returns a node's refusal without its counts, times and IDs, or nothing if it is none or has a known cause.
func wordingOf(err error) string {
	if !isAnswer(err) || isAboutTheRequest(err) {
		return ""
	}
	if refusal, ok := errors.AsType[rpc.Error](err); ok {
		return fmt.Sprint(refusal.ErrorCode(), figures.ReplaceAllString(refusal.Error(), ""))
	}
	// A page from a proxy means that the node is down, and a 401 that the URL is wrong.
	if refusal, ok := errors.AsType[rpc.HTTPError](err); ok && json.Valid(refusal.Body) && refusal.StatusCode != http.StatusUnauthorized {
		return fmt.Sprint(refusal.StatusCode, figures.ReplaceAllString(string(refusal.Body), ""))
	}
	return ""
}

// markBusy learns the words in which the node refuses a trivial request, and marks every refusal in those words.
func (n *Node) markBusy(err error, method string, args ...any) error {
	wording := wordingOf(err)
	if wording != "" && isTrivial(method, args) {
		n.busyWording.Store(&wording)
	}
	if known := n.busyWording.Load(); known != nil && *known == wording {
		return busyError{err}
	}
	return err
}

// maxDoubts is how often a read must be refused in unknown words, with a trivial one answered in between, for that to be its own fault.
const maxDoubts = 3

// read is call for any request. Its sender deals with a transaction that is refused in unknown words.
func (n *Node) read(ctx context.Context, result any, method string, args ...any) error {
	for doubts := 1; ; doubts++ {
		err := n.call(ctx, result, method, args...)
		if busy, ok := errors.AsType[busyError](err); ok && method == "eth_getLogs" { // A limit on its range can have the same words.
			err = fmt.Errorf("%s: %s: %w", n.name, method, redact(n.url, busy.error))
		}
		if wordingOf(err) == "" || IsTransient(err) || method == "eth_sendRawTransaction" || doubts == maxDoubts {
			return err
		}
		if trouble := n.callWithProbeTimeout(ctx, new(hexutil.Uint64), "eth_blockNumber"); trouble != nil {
			return n.markBusy(err, method, args...)
		}
	}
}
