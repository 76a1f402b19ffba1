//go:build cgo

package keys

import (
	"crypto/rand"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/miekg/pkcs11"
)

// HasPKCS11 says whether this build can load a hardware module's library, which takes cgo.
const HasPKCS11 = true

// secp256k1 is the curve's object identifier, 1.3.132.0.10, in DER.
var secp256k1 = []byte{0x06, 0x05, 0x2b, 0x81, 0x04, 0x00, 0x0a}

// modules guards every vendor's library. A process has one copy of a library, under whatever paths it is loaded, so restarting it
// frees what all of its keys are using, and gives their handles new meanings.
var modules struct {
	sync.RWMutex // It is held for reading to sign, and for writing to do anything else.
	restarts     uint64
}

// moduleKey is a key that never leaves its token.
type moduleKey struct {
	config  PKCS11
	module  *pkcs11.Ctx
	address common.Address

	turn    chan struct{} // A session does one thing at a time.
	session pkcs11.SessionHandle
	private pkcs11.ObjectHandle
	// openedAfter is modules.restarts as of when those two were got. They are void after any later restart.
	openedAfter uint64
	// refusal is never cleared, because a token locks or erases itself after a few wrong PINs.
	refusal error
}

func openPKCS11(config PKCS11, create bool) (Key, error) {
	k := &moduleKey{config: config, module: pkcs11.New(config.Module), turn: make(chan struct{}, 1)}
	if k.module == nil {
		return nil, fmt.Errorf("cannot load %s: [key.pkcs11] module must be the path of the vendor's library", config.Module)
	}
	modules.Lock()
	defer modules.Unlock()
	k.openedAfter = modules.restarts
	err := k.login()
	if err == nil && create {
		err = k.generate()
	}
	if err == nil {
		k.address, err = k.readAddress()
	}
	if err == nil {
		k.private, err = k.find(pkcs11.CKO_PRIVATE_KEY)
	}
	if err == nil {
		_, err = k.sign(probe)
	}
	if err != nil {
		return nil, k.describe(err)
	}
	return k, nil
}

func (k *moduleKey) describe(err error) error {
	return fmt.Errorf("key %q on PKCS#11 token %q: %w", k.config.Label, k.config.Token, err)
}

func (k *moduleKey) Address() common.Address { return k.address }

func (k *moduleKey) Sign(digest common.Hash) ([crypto.SignatureLength]byte, error) {
	signature, err := signInTurn(k.turn, func() ([crypto.SignatureLength]byte, error) { return k.signOrRestart(digest) })
	if err != nil {
		return signature, k.describe(err)
	}
	return signature, nil
}

// signOrRestart restarts the library after a failure, since a token that was unplugged or restarted has lost its sessions. A key that has
// only been cut off by another's restart opens a new session, and leaves that one's alone.
func (k *moduleKey) signOrRestart(digest common.Hash) (signature [crypto.SignatureLength]byte, err error) {
	if signature, err = k.signInSession(digest); err == nil {
		return signature, nil
	}
	modules.Lock()
	defer modules.Unlock()
	if k.openedAfter != modules.restarts || k.refusal != nil {
		signature, err = k.signAfresh(digest)
	}
	if err != nil && k.refusal == nil {
		_ = k.module.Finalize()
		modules.restarts++
		signature, err = k.signAfresh(digest)
	}
	return signature, err
}

func (k *moduleKey) signInSession(digest common.Hash) (none [crypto.SignatureLength]byte, _ error) {
	modules.RLock()
	defer modules.RUnlock()
	if k.openedAfter != modules.restarts {
		return none, pkcs11.Error(pkcs11.CKR_SESSION_CLOSED)
	}
	return k.sign(digest)
}

func (k *moduleKey) signAfresh(digest common.Hash) (none [crypto.SignatureLength]byte, err error) {
	if err = k.login(); err == nil {
		k.private, err = k.find(pkcs11.CKO_PRIVATE_KEY)
	}
	if err != nil {
		return none, err
	}
	k.openedAfter = modules.restarts
	return k.sign(digest)
}

func (k *moduleKey) sign(digest common.Hash) (signature [crypto.SignatureLength]byte, err error) {
	if err := k.module.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(pkcs11.CKM_ECDSA, nil)}, k.private); err != nil {
		return signature, err
	}
	raw, err := k.module.Sign(k.session, digest[:])
	if err != nil {
		return signature, err
	}
	r, s := new(big.Int).SetBytes(raw[:len(raw)/2]), new(big.Int).SetBytes(raw[len(raw)/2:])
	return recoverable(r, s, digest, k.address)
}

func (k *moduleKey) login() error {
	if k.refusal != nil {
		return k.refusal
	}
	pin, err := readSecret(k.config.PINFile)
	if err != nil {
		return fmt.Errorf("read the PIN: %w", err)
	}
	if err := k.module.Initialize(); err != nil && !is(err, pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED) {
		return fmt.Errorf("start %s: %w", k.config.Module, err)
	}
	slot, err := k.findSlot()
	if err != nil {
		return err
	}
	if k.session, err = k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION); err != nil {
		return err
	}
	switch err = k.module.Login(k.session, pkcs11.CKU_USER, pin); {
	case is(err, pkcs11.CKR_PIN_INCORRECT):
		k.refusal = fmt.Errorf("%s: %w%s", k.config.PINFile, ErrWrongPIN, markIn(pin))
		return k.refusal
	case is(err, pkcs11.CKR_USER_ALREADY_LOGGED_IN):
		return nil
	}
	return err
}

func is(err error, code pkcs11.Error) bool { return errors.Is(err, code) }

// findSlot searches by the token's label, since slot numbers change when devices are added or removed.
func (k *moduleKey) findSlot() (uint, error) {
	slots, err := k.module.GetSlotList(true)
	if err != nil {
		return 0, err
	}
	var labels []string
	for _, slot := range slots {
		if token, err := k.module.GetTokenInfo(slot); err == nil && token.Label == k.config.Token {
			return slot, nil
		} else if token.Label != "" {
			labels = append(labels, token.Label)
		}
	}
	return 0, fmt.Errorf("there is no such token; the module has %q", labels)
}

var errNoSuchKey = errors.New("there is no such key; `trestle keys new` makes one")

func (k *moduleKey) find(class uint) (pkcs11.ObjectHandle, error) {
	if err := k.module.FindObjectsInit(k.session, []*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class),
		pkcs11.NewAttribute(pkcs11.CKA_LABEL, k.config.Label),
	}); err != nil {
		return 0, err
	}
	found, _, err := k.module.FindObjects(k.session, 2)
	switch err = errors.Join(err, k.module.FindObjectsFinal(k.session)); {
	case err != nil:
		return 0, err
	case len(found) == 0:
		return 0, errNoSuchKey
	case len(found) > 1:
		return 0, errors.New("several keys have that label; give each its own")
	}
	return found[0], nil
}

func (k *moduleKey) readAddress() (common.Address, error) {
	handle, err := k.find(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return common.Address{}, err
	}
	attributes, err := k.module.GetAttributeValue(k.session, handle, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return common.Address{}, fmt.Errorf("read its public half, which must be on secp256k1: %w", err)
	}
	// The standard wraps the point in DER, and some modules do not.
	point := attributes[0].Value
	if len(point) != 65 {
		_, _ = asn1.Unmarshal(attributes[0].Value, &point)
	}
	return addressOfPoint(point)
}

func (k *moduleKey) generate() error {
	if _, err := k.find(pkcs11.CKO_PRIVATE_KEY); err == nil {
		return ErrExists
	} else if !errors.Is(err, errNoSuchKey) {
		return err
	}
	id := rand.Text()
	half := func(own ...*pkcs11.Attribute) []*pkcs11.Attribute {
		return append(own,
			pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true),
			pkcs11.NewAttribute(pkcs11.CKA_LABEL, k.config.Label),
			pkcs11.NewAttribute(pkcs11.CKA_ID, id))
	}
	_, _, err := k.module.GenerateKeyPair(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(pkcs11.CKM_EC_KEY_PAIR_GEN, nil)},
		half(pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, secp256k1), pkcs11.NewAttribute(pkcs11.CKA_VERIFY, true)),
		half(pkcs11.NewAttribute(pkcs11.CKA_PRIVATE, true), pkcs11.NewAttribute(pkcs11.CKA_SIGN, true),
			pkcs11.NewAttribute(pkcs11.CKA_SENSITIVE, true), pkcs11.NewAttribute(pkcs11.CKA_EXTRACTABLE, false)))
	return err
}
