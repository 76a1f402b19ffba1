package ethrpc

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

// ballotOf returns the key under which a reply is counted, given that of an answer.
func ballotOf[T any](key func(T) string) func(reply[T]) string {
	choices := map[int]string{} // A long answer is digested once.
	return func(got reply[T]) string {
		switch {
		case got.err == nil:
			if _, known := choices[got.member]; !known {
				choices[got.member] = "=" + key(got.answer)
			}
			return choices[got.member]
		case isNotFound(got.err):
			return "not found"
		case IsRevert(got.err):
			return "reverted: " + revertData(got.err)
		}
		return ""
	}
}

// waitForVotes is poll.wait for an answer that most nodes must give alike.
func waitForVotes[T any](q *Quorum, ballot func(reply[T]) string, limit time.Duration) func([]reply[T]) time.Duration {
	return func(replies []reply[T]) time.Duration {
		leading := len(commonest(replies, ballot))
		switch {
		case q.isMost(leading):
			return 0
		case q.isBestEffort && len(those(replies, isVote)) > 0:
			return limit
		case q.isBestEffort:
			return untilAllReply
		case !q.isMost(len(q.seats) - len(replies) + len(those(replies, isVote))):
			if len(those(replies, isVote)) == 0 && len(those(replies, lacksLogs)) > 0 {
				return min(limit, patience) // One node that can answer shows that the others may only lack the block yet. See onceJoined.
			}
			return 0
		case q.isMost(len(those(replies, isVote))):
			return limit
		case q.isMost(len(replies)) && len(those(replies, isVote)) > 0:
			return longPatience
		}
		return untilAllReply
	}
}

// commonest returns the replies of the key that most of them have. An empty key is no vote.
func commonest[T any](replies []reply[T], key func(reply[T]) string) (most []reply[T]) {
	groups := map[string][]reply[T]{}
	for _, got := range replies {
		if choice := key(got); choice != "" {
			if groups[choice] = append(groups[choice], got); len(groups[choice]) > len(most) {
				most = groups[choice]
			}
		}
	}
	return most
}

func those[T any](replies []reply[T], has func(error) bool) []reply[T] {
	return slices.DeleteFunc(slices.Clone(replies), func(got reply[T]) bool { return !has(got.err) })
}

func isNil(err error) bool { return err == nil }

func isNotFound(err error) bool { return errors.Is(err, ErrNotFound) }

// isVote reports whether a node has answered the question. A revert and ErrNotFound are answers.
func isVote(err error) bool { return err == nil || isNotFound(err) || IsRevert(err) }

// undecided returns the error for replies without a majority. It never passes for a revert or for ErrNotFound.
func undecided[T any](q *Quorum, replies []reply[T]) error {
	votes := len(those(replies, isVote))
	err := cannotTell(TooFew, "%d of %d nodes answered, and it takes more than half", votes, len(q.seats))
	if len(q.seats) == 1 {
		err = cannotTell(TooFew, "the only node has not answered")
	} else if q.isMost(votes) {
		err = cannotTell(Split, "no more than half of the nodes give the same answer")
	}
	for _, got := range replies {
		switch {
		case errors.Is(got.err, ErrCannotTell):
			return got.err
		case !isVote(got.err):
			err = fmt.Errorf("%w; %w", err, got.err)
		}
	}
	return err
}

func bytesText(data []byte) string { return string(data) }

func headerText(h Header) string {
	return fmt.Sprint(h.Number, h.Hash, h.Parent, h.Time, h.BaseFee, h.Gas, h.MaxGas, h.IsAmsterdam, h.HasLogs)
}

func textOf[T any](value T) string {
	text, _ := json.Marshal(value)
	return string(text)
}

func digestOf(logs []types.Log) string {
	digest := sha256.New()
	for _, log := range logs {
		digest.Write(fmt.Appendln(nil, log.BlockNumber, log.Index, log.Removed, len(log.Topics), len(log.Data)))
		digest.Write(slices.Concat(log.BlockHash[:], log.TxHash[:], log.Address[:]))
		for _, topic := range log.Topics {
			digest.Write(topic[:])
		}
		digest.Write(log.Data)
	}
	return string(digest.Sum(nil))
}

// Comparable copies logs without the one field that only some kinds of node give.
func Comparable(logs []types.Log) []types.Log {
	logs = append([]types.Log{}, logs...)
	for i := range logs {
		logs[i].BlockTimestamp = 0
	}
	return logs
}
