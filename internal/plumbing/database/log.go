package database

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// CheckLog fails, in a way that IsCorrupt knows, if the write-ahead log of an SQLite file that syncs each commit is damaged.
// Call it before SQLite opens the file. Other programs may be writing to it.
//
// SECURITY: SQLite takes the first frame with a wrong sum for the end of the log, and silently drops all later commits, even if a checkpoint
// has copied some of their pages to the file. A power cut can tear only the last commit, so a break before that one is damage.
func CheckLog(path string) error {
	first, err := findBreak(path + "-wal")
	if err != nil || first == (logBreak{}) {
		return err
	}
	if again, err := findBreak(path + "-wal"); err != nil || again != first { // A writer has overtaken the first reading.
		return err
	}
	return fmt.Errorf("%w: its write-ahead log is damaged before byte %d", errMalformed, first.end)
}

// logBreak is the first wrong part of a log.
type logBreak struct {
	header [logHeader]byte
	end    int64
}

// findBreak returns zero unless a commit after the break is followed by a frame, which shows that the commit had been synced.
func findBreak(path string) (none logBreak, _ error) {
	const pageSize, salts, frameSalts, commitSize = 4096, 16, 8, 4 // The gateway's files have SQLite's default size of page.
	file, err := os.Open(path)                                     // SQLite takes no lock on a log, so closing it drops none.
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	defer file.Close()
	var found logBreak
	log, frame := bufio.NewReaderSize(file, 1<<20), make([]byte, frameHeader+pageSize)
	_, err = io.ReadFull(log, found.header[:])
	last := logSumIn(found.header[:])
	hasHeader := found.header[0] != 0 && last == (logSum{}).plus(found.header[:logHeader-8])
	if !hasHeader {
		found.end = logHeader
	}
	for end, followsCommit := int64(logHeader), false; err == nil; {
		if _, err = io.ReadFull(log, frame); err != nil {
			break
		}
		end += int64(len(frame))
		isCurrent := !hasHeader || bytes.Equal(frame[frameSalts:][:8], found.header[salts:][:8]) // A log is written over older ones.
		isSound := isCurrent && binary.BigEndian.Uint32(frame) != 0 && logSumIn(frame[:frameHeader]) == last.plus(frame[:8]).plus(frame[frameHeader:])
		if isSound && followsCommit && found.end != 0 {
			return found, nil
		} else if !isSound && found.end == 0 {
			found.end = end
		}
		last, followsCommit = logSumIn(frame[:frameHeader]), isCurrent && binary.BigEndian.Uint32(frame[commitSize:]) != 0
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return none, err
}

// logSum is SQLite's running sum of a log, on a little-endian machine.
type logSum [2]uint32

// logSumIn returns the sum with which a header ends.
func logSumIn(header []byte) logSum {
	return logSum{binary.BigEndian.Uint32(header[len(header)-8:]), binary.BigEndian.Uint32(header[len(header)-4:])}
}

func (s logSum) plus(data []byte) logSum {
	for ; len(data) > 0; data = data[8:] {
		s[0] += binary.LittleEndian.Uint32(data) + s[1]
		s[1] += binary.LittleEndian.Uint32(data[4:]) + s[0]
	}
	return s
}
