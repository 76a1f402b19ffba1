package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/hashicorp/raft"
)

const termSize = 8

// voteStore saves a vote in one synced write, where hashicorp/raft asks for two: the term, and then the candidate.
// The library acts on a vote only after both, so the term can wait in memory. That shortens an election by a third.
type voteStore struct {
	raft.StableStore
	term []byte // of the vote that is being saved
}

func (s *voteStore) SetUint64(key []byte, value uint64) error {
	if !bytes.Equal(key, keyVoteTerm) {
		return s.StableStore.SetUint64(key, value)
	}
	s.term = binary.BigEndian.AppendUint64(nil, value)
	return nil
}

func (s *voteStore) Set(key, value []byte) error {
	if !bytes.Equal(key, keyVoteCandidate) {
		return s.StableStore.Set(key, value)
	}
	if s.term == nil {
		return errors.New("hashicorp/raft no longer saves a vote's term before its candidate, which voteStore relies on")
	}
	vote := append(s.term, value...)
	s.term = nil
	return s.StableStore.Set(keyVote, vote)
}

func (s *voteStore) GetUint64(key []byte) (uint64, error) {
	if !bytes.Equal(key, keyVoteTerm) {
		return s.StableStore.GetUint64(key)
	}
	term, _, err := s.vote()
	return term, err
}

func (s *voteStore) Get(key []byte) ([]byte, error) {
	if !bytes.Equal(key, keyVoteCandidate) {
		return s.StableStore.Get(key)
	}
	_, candidate, err := s.vote()
	return candidate, err
}

func (s *voteStore) vote() (term uint64, candidate []byte, err error) {
	vote, err := s.StableStore.Get(keyVote)
	if err != nil {
		return 0, nil, err // unwrapped, because the library knows a missing key by the error's text
	}
	if len(vote) < termSize {
		return 0, nil, errors.New("the saved vote is cut short")
	}
	return binary.BigEndian.Uint64(vote), vote[termSize:], nil
}
