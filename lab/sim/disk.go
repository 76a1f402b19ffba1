package sim

import (
	"errors"
	"maps"

	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/protocol"
)

// disk is a signer's data folder, with all the freedom that the contract of signer.Store leaves it.
// The real files, torn at every byte, are tested in package signer.
type disk struct {
	w       *world
	records map[folio]signer.Record

	full    bool
	damaged bool // in both copies
	// cutsPower makes the next write the last thing that the process does. The write may or may not last.
	cutsPower bool
}

// folio names one record.
type folio struct {
	source protocol.Side
	epoch  uint64
}

// powerCut is the panic that ends a process in mid-write.
type powerCut struct{}

func (d *disk) restore(records map[folio]signer.Record) {
	d.records, d.damaged = map[folio]signer.Record{}, false
	maps.Copy(d.records, records)
}

// store is one direction's part of a disk.
type store struct {
	*disk
	source protocol.Side
}

func (s store) Load(epoch uint64) (signer.Record, error) {
	if s.damaged {
		s.w.reached("record unreadable")
		return signer.Record{}, errors.New("the record is damaged")
	}
	return s.records[folio{s.source, epoch}], nil
}

func (s store) Save(epoch uint64, record signer.Record) error {
	if (!s.full && !s.cutsPower) || s.w.chance(0.3) {
		s.records[folio{s.source, epoch}] = record
	}
	if s.cutsPower {
		s.cutsPower = false
		s.w.reached("write torn")
		panic(powerCut{})
	}
	if s.full {
		s.w.reached("write refused")
		return errors.New("no space left on device")
	}
	return nil
}
