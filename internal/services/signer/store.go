package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Store keeps one direction's records.
type Store interface {
	// Load returns an epoch's record, or the zero Record if none was ever saved.
	Load(epoch uint64) (Record, error)
	// Save returns once the record would survive a power cut. After an error, Load gives either record.
	Save(epoch uint64, record Record) error
}

// copySize is fixed, so that a record is overwritten in place and needs no free space after the first.
const copySize = 1024

// draftSuffix marks a new file until it is whole.
const draftSuffix = ".new"

var errForeign = errors.New("belongs to another deployment or epoch")

// FileStore writes each record twice, syncing one copy before it touches the other. A crash tears at most
// one, and either whole copy covers every signature that was published.
type FileStore struct {
	Dir   string
	Route protocol.Leg
	// fsync replaces (*os.File).Sync in tests, which use it to tell what a power cut would leave.
	fsync func(*os.File) error
}

// stored is the content of one copy. It identifies its deployment, whatever the file is called.
type stored struct {
	Origin common.Hash `json:"origin"`
	Epoch  uint64      `json:"epoch"`
	Record
}

func (s stored) isOf(leg protocol.Leg) bool { return s.Origin == leg.Origin()[0].Hash }

// Load implements Store.
func (s FileStore) Load(epoch uint64) (Record, error) { return s.loadCopies(s.paths(epoch), epoch) }

func (s FileStore) loadCopies(paths []string, epoch uint64) (Record, error) {
	var failures []error
	var records []Record
	for _, path := range paths {
		record, err := s.read(path, epoch)
		if err == nil {
			records = append(records, record)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	if len(records) > 0 {
		return slices.MaxFunc(records, Record.compare), nil // Copies differ after a crash in Save.
	}
	if len(failures) > 0 {
		// SECURITY: an unreadable record is not an absent one. It may hold a halt.
		return Record{}, fmt.Errorf("no usable record of what was signed (see docs/signer.md): %w", errors.Join(failures...))
	}
	return Record{}, nil
}

// Save implements Store.
func (s FileStore) Save(epoch uint64, record Record) error {
	text, err := json.Marshal(stored{s.Route.Origin()[0].Hash, epoch, record})
	if err != nil {
		return fmt.Errorf("encode the record: %w", err)
	}
	content := fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(text), text)
	content = fmt.Appendf(nil, "%-*s\n", copySize-1, content)

	paths := s.paths(epoch)
	if _, err := s.read(paths[1], epoch); err != nil {
		// The first copy may be the only whole one, and must not be put at risk until there is another.
		paths[0], paths[1] = paths[1], paths[0]
	}
	for _, path := range paths {
		if err := s.writeSynced(path, content); err != nil {
			return fmt.Errorf("save the record: %w", err)
		}
	}
	return nil
}

func (s FileStore) paths(epoch uint64) []string {
	name := filepath.Join(s.Dir, fmt.Sprintf("%s-epoch-%d", s.Route.Direction, epoch))
	return []string{name + ".a", name + ".b"}
}

func (s FileStore) read(path string, epoch uint64) (Record, error) {
	saved, err := readCopy(path)
	if err == nil && (!saved.isOf(s.Route) || saved.Epoch != epoch) {
		return Record{}, fmt.Errorf("%s %w", path, errForeign)
	}
	return saved.Record, err
}

func readCopy(path string) (saved stored, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return stored{}, err
	}
	sum, text, _ := bytes.Cut(bytes.TrimSpace(content), []byte(" "))
	if string(sum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) || json.Unmarshal(text, &saved) != nil {
		return stored{}, fmt.Errorf("%s is damaged", path)
	}
	return saved, nil
}

// writeSynced overwrites an existing file in place, or creates a new one atomically.
func (s FileStore) writeSynced(path string, content []byte) error {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); !errors.Is(err, fs.ErrNotExist) {
		if err != nil {
			return err
		}
		return s.writeAndClose(file, content)
	}

	file, err := os.Create(path + draftSuffix)
	if err != nil {
		return err
	}
	if err := s.writeAndClose(file, content); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(s.Dir)
	if err != nil {
		return err
	}
	return errors.Join(s.sync(dir), dir.Close())
}

func (s FileStore) writeAndClose(file *os.File, content []byte) error {
	_, err := file.Write(content)
	if err == nil {
		err = errors.Join(file.Truncate(int64(len(content))), s.sync(file))
	}
	return errors.Join(err, file.Close())
}

func (s FileStore) sync(file *os.File) error {
	if s.fsync != nil {
		return s.fsync(file)
	}
	return file.Sync()
}
